package io.varve.cli.node;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xerial.snappy.Snappy;

/**
 * The codecs of Kafka and Parquet unpack a library into the temporary folder at their first use. If
 * the disk is full just then, they stay broken, so a node uses them as it starts.
 */
final class NativeCodecs {
  private static final Logger LOG = LoggerFactory.getLogger(NativeCodecs.class);
  private static final String SNAPPY_FOLDER = "org.xerial.snappy.tempdir";

  private NativeCodecs() {}

  static void load() {
    load("zstd", () -> Zstd.compressBound(0));
    load("Snappy", NativeCodecs::useSnappy);
  }

  /** It would leave a copy of its library behind each time that a node is killed. */
  private static int useSnappy() throws IOException {
    Path chosen = Path.of(System.getProperty(SNAPPY_FOLDER, System.getProperty("java.io.tmpdir")));
    Path folder = Files.createTempDirectory(chosen, "varve");
    System.setProperty(SNAPPY_FOLDER, folder.toString());
    try {
      return Snappy.maxCompressedLength(0);
    } finally {
      FileUtils.deleteFully(folder);
    }
  }

  /** Snappy throws an Error of its own. Data that is not compressed needs neither codec. */
  private static void load(String name, Callable<?> use) {
    try {
      use.call();
    } catch (Exception | Error broken) {
      LOG.warn(
          "This node cannot use {} until it starts with room in its temporary folder: {}",
          name,
          broken.toString());
    }
  }
}
