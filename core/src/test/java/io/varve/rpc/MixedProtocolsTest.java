package io.varve.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Version;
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
  private static final int OLD = Version.OLDEST_PROTOCOL;
  private static final int NEW = Version.PROTOCOL;

  /** Each writer signs the text, and only its own reader can read it. */
  private static final Codec<String> SIGNED =
      Codec.<String>of((text, out) -> Wire.writeString(out, text + "o"), Wire::readString)
          .changedIn(
              NEW,
              Codec.of(
                  (text, out) -> Wire.writeString(out.writeInt(-1), text + "n"),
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
  @CsvSource({"0,0,oo", "0,1,oo", "1,0,oo", "1,1,nn"})
  void twoNodesUseTheNewestVersionThatBothSpeak(int caller, int server, String signatures) {
    String address = serve(new Protocols(OLD, OLD + server));
    Rpc rpc = client(new Protocols(OLD, OLD + caller));

    assertThat(rpc.call(address, ECHO, "", LONG).join()).as("before the greeting").isEqualTo("oo");
    assertThat(rpc.call(address, ECHO, "", LONG).join()).isEqualTo(signatures);
  }

  @Test
  void aRecordMayGainComponents() {
    var grown = Method.of("note", GrownNote.class, GrownNote.class);

    var reply =
        client(new Protocols(OLD, NEW))
            .call(serve(new Protocols(OLD, OLD)), grown, new GrownNote("a", "b", 7), LONG);

    assertThat(reply.join()).isEqualTo(new GrownNote("a", null, 0));
  }

  @Test
  void finalizingCutsOffAnOldNodeThatWasConnected() {
    var upgraded = new Protocols(OLD, NEW);
    var old = new Protocols(OLD, OLD);
    String address = serve(upgraded);
    Rpc rpc = client(old);
    Rpc unaware = client(new Protocols(OLD, NEW));
    rpc.call(address, ECHO, "", LONG).join();

    upgraded.raiseTo(NEW);

    assertThatThrownBy(rpc.call(address, ECHO, "", LONG)::join)
        .hasMessageContaining("Cannot reach");
    assertThatThrownBy(rpc.call(address, ECHO, "", LONG)::join)
        .hasMessageContaining(
            "it speaks protocols %d to %d, and this node %d to %d", NEW, NEW, OLD, OLD);
    assertThat(old.metLater()).isTrue();
    assertThat(unaware.call(address, ECHO, "", LONG).join()).isEqualTo("oo");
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
