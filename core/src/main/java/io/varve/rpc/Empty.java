package io.varve.rpc;

/** The request or reply of a method that has nothing to say. */
public enum Empty {
  INSTANCE;

  public static final Codec<Empty> CODEC = Codec.of((_, _) -> {}, _ -> INSTANCE);
}
