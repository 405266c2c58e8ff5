package io.varve.watchdog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Timer;
import java.util.TimerTask;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;

/**
 * Ends a JVM in which no test has started or finished for {@code varve.test.seconds}, after naming
 * the test and printing every thread. JUnit's own timeout either only interrupts, or moves each
 * method to another thread, and it covers no constructor, initializer or source of arguments.
 */
public final class Watchdog implements TestExecutionListener {
  private static final long SECONDS =
      Long.getLong("varve.test.seconds", Boolean.getBoolean("varve.fullLoad") ? 7_200 : 900);

  // One alarm for the JVM, which may make a listener for each class.
  private static final Timer TIMER = new Timer("test-watchdog", true);
  private static TimerTask alarm;

  @Override
  public void executionStarted(TestIdentifier test) {
    watch(test.getUniqueId());
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    watch("after " + test.getUniqueId());
  }

  private static synchronized void watch(String place) {
    if (alarm != null) {
      alarm.cancel();
    }
    Thread runner = Thread.currentThread();
    alarm =
        new TimerTask() {
          @Override
          public void run() {
            try {
              report(place, runner);
            } finally {
              ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
              Runtime.getRuntime().halt(1);
            }
          }
        };
    TIMER.schedule(alarm, SECONDS * 1_000);
  }

  private static void report(String place, Thread runner) {
    // Surefire buffers System.err, and sends it to a file.
    PrintStream out = new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8);
    out.println("HUNG for " + SECONDS + " s: " + place);
    for (StackTraceElement frame : runner.getStackTrace()) {
      out.println("HUNG   at " + frame);
    }
    try {
      Path dump = Files.createTempDirectory("varve-hung").resolve("threads").toAbsolutePath();
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
          .dumpThreads(dump.toString(), HotSpotDiagnosticMXBean.ThreadDumpFormat.TEXT_PLAIN);
      Files.copy(dump, out);
    } catch (IOException e) {
      out.println("No dump of the other threads: " + e);
    }
  }
}
