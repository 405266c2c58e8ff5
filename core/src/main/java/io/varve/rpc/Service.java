package io.varve.rpc;

import io.netty.buffer.ByteBuf;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A method and what answers it. */
record Service<Q, R>(
    Method<Q, R> method, BiFunction<Q, Consumer<R>, CompletableFuture<R>> handler) {
  private static final Logger LOG = LoggerFactory.getLogger(Service.class);

  void answer(long id, int protocol, ByteBuf request, ServerConnection connection) {
    Codec<R> replies = method.reply().at(protocol);
    CompletableFuture<R> result;
    try {
      result =
          handler.apply(
              method.request().at(protocol).read(request),
              part -> connection.reply(method.onlyReads(), id, Frames.part(id, replies, part)));
    } catch (RuntimeException | Error e) {
      result = CompletableFuture.failedFuture(e);
    }
    var _ =
        result.whenComplete((reply, failure) ->
            connection.reply(
                method.onlyReads(),
                id,
                failure == null ? Frames.reply(id, replies, reply) : failed(id, failure)));
  }

  private ByteBuf failed(long id, Throwable thrown) {
    VarveException failure = VarveException.of(thrown);
    if (failure.code() == ErrorCode.INTERNAL) {
      LOG.error("Call {} failed", method.name(), failure);
    }
    return Frames.failure(id, failure);
  }
}
