package io.varve.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.varve.base.ErrorCode;
import io.varve.objects.ObjectStore.Unfinished;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;

final class S3ObjectStoreTest extends ObjectStoreContract {
  private static SeaweedFs server;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    assumeTrue(SeaweedFs.installed(), "needs SeaweedFS, which bin/test installs");
    server = new SeaweedFs(dir);
  }

  @AfterAll
  static void stop() {
    if (server != null) {
      server.close();
    }
  }

  @Override
  ObjectStore emptyStore() {
    return new S3ObjectStore(server.location(UUID.randomUUID().toString()), SeaweedFs.CREDENTIALS);
  }

  @Test
  void wrongCredentialsAreAnOutageAndNotAMissingObject() {
    var refused = new S3ObjectStore(server.location("x"), SeaweedFs.credentials("wrong"));

    assertFails(ErrorCode.UNAVAILABLE, "403", () -> refused.get("a"));
    assertFails(ErrorCode.UNAVAILABLE, "403", () -> refused.list(""));
  }

  @Test
  void theServerAcceptsRangesThatAreSignedWithoutTheSdk() {
    ObjectStore own = emptyStore();
    own.put("a b/c+%=é", bytes("0123456789"));
    own.get("a b/c+%=é");

    var range = own.fetch("a b/c+%=é", 2, 3, _ -> fail("The read was left to the SDK"));

    assertThat(range.join()).isEqualTo(bytes("234"));
  }

  @Test
  void findsAndAbortsAnUploadThatWasNeverEnded() {
    S3Location location = server.location("killed");
    try (S3Client s3 = S3Calls.client(location, SeaweedFs.CREDENTIALS)) {
      s3.createMultipartUpload(r -> r.bucket(location.bucket()).key("killed/data/a"));
      s3.createMultipartUpload(r -> r.bucket(location.bucket()).key("another/data/b"));
    }
    var own = new S3ObjectStore(location, SeaweedFs.CREDENTIALS);

    assertThat(own.unfinished("data/")).extracting(Unfinished::key).containsExactly("data/a");
    own.unfinished("data/").forEach(own::abort);
    assertThat(own.unfinished("data/")).isEmpty();
  }
}
