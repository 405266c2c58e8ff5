package io.varve.meta.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.ObjectStore;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A leader that alone gets no answers from object storage. */
class CutOffLeaderTest extends OnThreeReplicas {
  private final Set<String> cutOff = ConcurrentHashMap.newKeySet();
  private volatile long writeMillis;

  @Override
  ObjectStore storageOf(String name) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              try {
                Thread.sleep(method.getName().startsWith("put") ? writeMillis : 0);
                while (cutOff.contains(name)) {
                  Thread.sleep(20);
                }
                return method.invoke(objects, arguments);
              } catch (InterruptedException closed) {
                Thread.currentThread().interrupt();
                throw new VarveException(ErrorCode.UNAVAILABLE, "Interrupted");
              } catch (InvocationTargetException thrown) {
                throw thrown.getCause();
              }
            });
  }

  @AfterEach
  void heal() {
    cutOff.clear();
  }

  @Test
  void itGivesWayAlthoughStorageIsSlowForTheOthers() throws InterruptedException {
    commitUntil(() -> revealed() > 0);
    String first = NAMES.stream().filter(name -> member(name).leads()).findAny().orElseThrow();

    writeMillis = 1100;
    cutOff.add(first);
    commitUntil(() -> NAMES.stream().anyMatch(name -> !name.equals(first) && member(name).leads()));

    assertThat(member(first).leads()).isFalse();
  }
}
