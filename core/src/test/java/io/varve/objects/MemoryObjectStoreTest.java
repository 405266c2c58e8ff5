package io.varve.objects;

/** Other tests rely on the fake, so it is held to the same contract. */
final class MemoryObjectStoreTest extends ObjectStoreContract {
  @Override
  ObjectStore emptyStore() {
    return new MemoryObjectStore();
  }
}
