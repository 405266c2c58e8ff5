package io.varve.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.transport.Protocols;
import io.varve.transport.Transport;
import io.varve.transport.ZoneMeter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MixedProtocolsTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  /** Each writer signs the text, and only its own reader can read it. */
  private static final Codec<String> SIGNED =
      Codec.<String>of((text, out) -> Wire.writeString(out, text + "4"), Wire::readString)
          .changedIn(
              5,
              Codec.of(
                  (text, out) -> Wire.writeString(out.writeInt(-1), text + "5"),
                  in -> Wire.readString(in.skipBytes(Integer.BYTES))));

  private static final Method<String, String> ECHO = new Method<>("echo", SIGNED, SIGNED);

  record Note(String text) {}

  record GrownNote(String text, @Nullable String more, long number) {}

  private final List<Transport> transports = new ArrayList<>();

  @AfterEach
  void close() {
    transports.forEach(Transport::close);
  }

  @ParameterizedTest
  @CsvSource({"4,4,44", "4,5,44", "5,4,44", "5,5,55"})
  void twoNodesUseTheNewestVersionThatBothSpeak(int caller, int server, String signatures) {
    String address = serve(new Protocols(4, server));
    Rpc rpc = client(new Protocols(4, caller));

    assertThat(rpc.call(address, ECHO, "", LONG).join()).as("before the greeting").isEqualTo("44");
    assertThat(rpc.call(address, ECHO, "", LONG).join()).isEqualTo(signatures);
  }

  @Test
  void aRecordMayGainComponents() {
    var grown = Method.of("note", GrownNote.class, GrownNote.class);

    var reply =
        client(new Protocols(4, 5))
            .call(serve(new Protocols(4, 4)), grown, new GrownNote("a", "b", 7), LONG);

    assertThat(reply.join()).isEqualTo(new GrownNote("a", null, 0));
  }

  @Test
  void finalizingCutsOffAnOldNodeThatWasConnected() {
    var upgraded = new Protocols(4, 5);
    var old = new Protocols(4, 4);
    String address = serve(upgraded);
    Rpc rpc = client(old);
    Rpc unaware = client(new Protocols(4, 5));
    rpc.call(address, ECHO, "", LONG).join();

    upgraded.raiseTo(5);

    assertThatThrownBy(rpc.call(address, ECHO, "", LONG)::join)
        .hasMessageContaining("Cannot reach");
    assertThatThrownBy(rpc.call(address, ECHO, "", LONG)::join)
        .hasMessageContaining("it speaks protocols 5 to 5, and this node 4 to 4");
    assertThat(old.metLater()).isTrue();
    assertThat(unaware.call(address, ECHO, "", LONG).join()).isEqualTo("44");
  }

  private String serve(Protocols protocols) {
    var server = new NettyRpcServer(transport(protocols), "127.0.0.1", 0, null);
    server.serve(ECHO, text -> completedFuture(text));
    server.serve(Method.of("note", Note.class, Note.class), note -> completedFuture(note));
    return "127.0.0.1:" + server.port();
  }

  private Rpc client(Protocols protocols) {
    return new NettyRpc(transport(protocols), null);
  }

  private Transport transport(Protocols protocols) {
    transports.add(new Transport(1, new ZoneMeter(null), protocols));
    return transports.getLast();
  }
}
