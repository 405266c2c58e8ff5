package io.varve.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.transport.ReplyBudget;
import org.jspecify.annotations.Nullable;

/**
 * A response on its way out, with what it holds of the server's budget.
 *
 * @param held to be closed once it is sent, or its connection has failed
 */
record Outgoing(HttpResponse response, Shares.@Nullable Holding held) {
  static Outgoing error(VarveException failure) {
    return new Outgoing(HttpResponse.error(failure), null);
  }

  /**
   * Call on the thread that made the response. A large body leaves the heap here, since many may
   * wait for a busy I/O thread, which would have to copy them anyway.
   *
   * @param access what its route demands. A request that changed something is always told so.
   */
  static Outgoing within(Shares unsent, HttpResponse response, Grant grant, Access access) {
    ByteBuf body = response.body();
    int bytes = body.readableBytes();
    if (!ReplyBudget.counts(bytes)) {
      return new Outgoing(response, null);
    }
    Shares.Holding held = unsent.open(grant);
    try {
      if (access.includes(Access.WRITE)) {
        held.insist(bytes);
      } else if (!held.take(bytes)) {
        return overloaded();
      }
      ByteBuf direct =
          body.isDirect()
              ? body.retain()
              : ByteBufAllocator.DEFAULT.directBuffer(bytes).writeBytes(body);
      return new Outgoing(
          new HttpResponse(response.status(), response.contentType(), response.headers(), direct),
          held);
    } catch (OutOfMemoryError noDirectMemory) {
      held.close();
      return overloaded();
    } finally {
      body.release();
    }
  }

  private static Outgoing overloaded() {
    return error(
        new VarveException(
            ErrorCode.OVERLOADED, "This node holds too many responses that clients have not read"));
  }
}
