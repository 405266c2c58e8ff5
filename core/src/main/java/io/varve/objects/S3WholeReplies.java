package io.varve.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;

/**
 * Has the SDK repeat a request whose reply is cut, or lacks its document. By itself the SDK parses
 * an empty body as a result with no fields, such as a listing of nothing. A request that the server
 * has shed goes past the SDK, to {@link S3Backoff}.
 */
final class S3WholeReplies implements ExecutionInterceptor {
  private static final Map<Class<?>, String> DOCUMENTS =
      Map.of(
          ListObjectsV2Request.class, "ListBucket",
          ListMultipartUploadsRequest.class, "ListMultipartUploads",
          CreateMultipartUploadRequest.class, "UploadId",
          CompleteMultipartUploadRequest.class, "CompleteMultipartUpload");

  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    boolean accepted = context.httpResponse().isSuccessful();
    if (accepted && context.request() instanceof GetObjectRequest) {
      return context.responseBody();
    }
    byte[] body;
    try (InputStream in = context.responseBody().orElseGet(InputStream::nullInputStream)) {
      body = in.readAllBytes();
    } catch (IOException cut) {
      throw RetryableException.create("The reply was cut: " + cut, cut);
    }
    String text = new String(body, UTF_8);
    S3Backoff.Shed shed = S3Backoff.Shed.in(context.httpResponse().statusCode(), text);
    if (shed != null) {
      throw shed;
    }
    String element = DOCUMENTS.get(context.request().getClass());
    // The SDK reports an error that comes inside the 200 of such a call.
    if (accepted && element != null && !text.contains("<" + element) && !text.contains("<Error>")) {
      throw RetryableException.create("The reply is a 200 without a result");
    }
    return context.responseBody().map(_ -> new ByteArrayInputStream(body));
  }
}
