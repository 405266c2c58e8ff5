package io.varve.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.VirtualLoop;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.command.Command;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class UnaccountedTest {
  private final AtomicInteger listed = new AtomicInteger();
  private final MemoryObjectStore objects =
      new MemoryObjectStore(new VirtualLoop()) {
        @Override
        public boolean listsPartsOfFolders() {
          return true;
        }

        @Override
        public List<ObjectInfo> list(String prefix) {
          List<ObjectInfo> found = super.list(prefix);
          listed.addAndGet(found.size());
          return found;
        }
      };

  @Test
  void boundedTurnsFindEveryOrphanOfEveryRelease() {
    Catalog catalog = new Catalog();
    catalog.apply(0, List.of(new Command.Tick()));
    for (int batch = 0; batch < 5; batch++) {
      List<String> known = upload(1, ObjectKeys.FIRST_NUMBER + batch * 10_000L, 10_000);
      catalog.apply(0, List.of(new Command.CondemnOrphans(known)));
    }
    Set<String> orphans = new HashSet<>(upload(2, ObjectKeys.FIRST_NUMBER, 2000));
    LongStream.range(1, 200).forEach(session -> orphans.addAll(upload(session, 1, 1)));
    var unaccounted = new Unaccounted(objects, catalog::image);

    Set<String> found = new HashSet<>();
    for (int turn = 7; turn < 10; turn++) {
      unaccounted.inTurn(turn).forEach(each -> found.add(each.key()));
      assertThat(listed.getAndSet(0)).isLessThan(25_000);
    }

    assertThat(found).isEqualTo(orphans);
    assertThat(unaccounted.all().stream().map(ObjectInfo::key).sorted().toList())
        .isEqualTo(orphans.stream().sorted().toList());
  }

  private List<String> upload(long session, long first, int count) {
    List<String> keys =
        LongStream.range(first, first + count).mapToObj(n -> ObjectKeys.of(session, n)).toList();
    keys.forEach(key -> objects.put(key, new byte[0]));
    return keys;
  }
}
