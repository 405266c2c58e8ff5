package io.varve.bench.load;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.varve.cluster.node.NodeConfig;
import java.net.URI;

/** How dashboard queries travel. Either way, an answer arrives in the form of an HTTP response. */
public enum Protocol {
  HTTP,

  /** As prepared statements, with binary values. */
  POSTGRES;

  private static final int MAX_ANSWER_BYTES = 64 << 20;

  int portOf(URI router) {
    return router.getPort() + (this == HTTP ? 0 : NodeConfig.POSTGRES_PORT_OFFSET);
  }

  ChannelHandler[] codecs() {
    return this == HTTP
        ? new ChannelHandler[] {new HttpClientCodec(), new HttpObjectAggregator(MAX_ANSWER_BYTES)}
        : new ChannelHandler[] {PostgresCodec.framing(MAX_ANSWER_BYTES), new PostgresCodec()};
  }

  Object request(String sql, String contextJson, Router router) {
    if (this == POSTGRES) {
      return PostgresCodec.Prepared.of(sql);
    }
    String json = "{\"query\":\"" + sql + "\",\"context\":" + contextJson + "}";
    ByteBuf body = ByteBufUtil.writeAscii(ByteBufAllocator.DEFAULT, json);
    return Http.post(router, "/druid/v2/sql", HttpHeaderValues.APPLICATION_JSON, body);
  }

  /** An answer's rows as the checks read them. */
  byte[] jsonOf(ByteBuf body) {
    return this == HTTP ? ByteBufUtil.getBytes(body) : PostgresCodec.jsonOf(body);
  }
}
