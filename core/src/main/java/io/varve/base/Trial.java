package io.varve.base;
import java.nio.file.*;
public final class Trial {
  public static final Path FILE = Path.of(System.getenv().getOrDefault("TRIAL_FILE", "/nonexistent"));
  public static volatile boolean ring, few, rollups, sdk, deep, exact;
  static { read(); Thread.ofPlatform().daemon().start(() -> { while (true) { read(); java.util.concurrent.locks.LockSupport.parkNanos(200_000_000); } }); }
  static void read() { try { String s = Files.readString(FILE); ring = s.contains("ring"); few = s.contains("few"); rollups = s.contains("rollups"); sdk = s.contains("sdk"); exact = s.contains("exact"); deep = s.contains("deep"); } catch (Exception e) {} }
}
