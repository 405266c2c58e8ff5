package io.varve.objects;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.Version;
import io.varve.objects.S3Calls.Failure;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * A prefix of the lake in an S3 bucket. A draft is a multipart upload that is yet to be completed.
 *
 * @param prefix empty, or ending in a slash
 * @param onlyAFolder whether the URI ended in a slash, and so cannot name an object
 */
record S3LakeFolder(S3Calls s3, String prefix, boolean onlyAFolder) implements LakeFolder {
  private static final int FORBIDDEN = 403;
  private static final int NOT_FOUND = 404;
  private static final int PRECONDITION_FAILED = 412;
  private static final int NOT_IMPLEMENTED = 501;

  @Override
  public String uri() {
    return ("s3://" + s3.bucket() + "/" + prefix).replaceFirst("/$", "");
  }

  private String keyOf(String name) {
    return name.isEmpty() ? prefix.substring(0, prefix.length() - 1) : prefix + name;
  }

  @Override
  public List<Version> list(int most) {
    List<S3Object> objects;
    try {
      objects = s3.list(prefix, most);
    } catch (Failure failure) {
      throw failed("list", "", failure);
    }
    return objects.isEmpty() && !onlyAFolder && !prefix.isEmpty()
        ? itself()
        : objects.stream()
            .map(it -> new Version(it.key().substring(prefix.length()), it.size(), it.eTag()))
            .sorted(Comparator.comparing(Version::name))
            .limit(most)
            .toList();
  }

  /** False where the bucket cannot say without listing everything. */
  @Override
  public boolean hasPathStartingWith(String start) {
    try {
      return s3.listsPartsOfFolders() && !s3.list(prefix + start, 1).isEmpty();
    } catch (Failure failure) {
      throw failed("list", "", failure);
    }
  }

  /** An empty one does not count, since SeaweedFS answers for a folder too. */
  private List<Version> itself() {
    try {
      return s3.describe(keyOf("")).map(it -> new Version("", it.size(), it.eTag())).stream()
          .toList();
    } catch (Failure failure) {
      if (failure.isMissingObject()) {
        return List.of();
      }
      throw failed("read", "", failure);
    }
  }

  @Override
  public byte[] read(Version file, long offset, int length) {
    if (length == 0) {
      return new byte[0];
    }
    try {
      return s3.read(keyOf(file.name()), file.tag(), offset, length, S3Calls.toArray(length))
          .orElseThrow(() -> changed(file));
    } catch (Failure failure) {
      throw failure.status() == NOT_FOUND || failure.status() == PRECONDITION_FAILED
          ? changed(file)
          : failed("read", file.name(), failure);
    }
  }

  @Override
  public VarveException changed(Version file) {
    return file.name().indexOf('\uFFFD') < 0
        ? LakeFolder.super.changed(file)
        : VarveException.badInput(
            uriOf(file.name())
                + " has changed, or its name has a control character that a listing cannot show: rename it");
  }

  @Override
  public Draft draft(String name, byte[] contents) {
    try {
      String id = s3.beginUpload(keyOf(name));
      return new Draft(name, id, s3.uploadPart(keyOf(name), id, 1, contents));
    } catch (Failure failure) {
      throw failed("write", name, failure);
    }
  }

  @Override
  public List<Draft> drafts() {
    try {
      return s3.uploads(prefix).stream()
          .map(upload -> new Draft(upload.key().substring(prefix.length()), upload.uploadId(), ""))
          .toList();
    } catch (Failure failure) {
      throw failed("list the uploads to", "", failure);
    }
  }

  @Override
  public void publish(Draft draft) {
    try {
      s3.endUpload(keyOf(draft.name()), draft.id(), List.of(draft.receipt()), 0);
    } catch (Failure failure) {
      throw failed("write", draft.name(), failure);
    }
  }

  @Override
  public void discard(Draft draft) {
    try {
      s3.abortUpload(keyOf(draft.name()), draft.id());
    } catch (Failure failure) {
      throw failed("abort the upload of", draft.name(), failure);
    }
  }

  @Override
  public void delete(String name) {
    deleteIf(name, () -> true);
  }

  @Override
  public void deleteIf(String name, BooleanSupplier stillWanted) {
    try {
      s3.deleteIf(keyOf(name), stillWanted);
    } catch (Failure failure) {
      throw failed("delete", name, failure);
    }
  }

  private VarveException failed(String action, String name, Failure failure) {
    ErrorCode code =
        failure.reason instanceof NoSuchBucketException
            ? ErrorCode.BAD_INPUT
            : failure.status() == FORBIDDEN || failure.status() == NOT_IMPLEMENTED
                ? ErrorCode.FORBIDDEN
                : ErrorCode.UNAVAILABLE;
    return new VarveException(
        code,
        "Cannot %s %s: %s".formatted(action, uriOf(name), failure.getMessage()),
        failure.reason);
  }
}
