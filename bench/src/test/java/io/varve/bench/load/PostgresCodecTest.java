package io.varve.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.router.postgres.types.BinaryValues;
import io.varve.router.postgres.types.PgType;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresCodecTest {
  @ParameterizedTest
  @ValueSource(longs = {0, -7, 100_000_000, Long.MAX_VALUE})
  void aSumArrivesAsANumericAndIsCheckedAsAWholeNumber(long sum) {
    ByteBuf answer = Unpooled.buffer().writeByte('T').writeInt(0).writeShort(1).writeByte(0);
    answer.writeZero(6).writeInt(PgType.NUMERIC.oid).writeZero(8);
    answer.writeByte('D').writeInt(0).writeShort(1);
    BinaryValues.writeCell(BigDecimal.valueOf(sum), PgType.NUMERIC, true, ZoneOffset.UTC, answer);

    assertThat(new String(PostgresCodec.jsonOf(answer), UTF_8)).isEqualTo("[{\"0\":" + sum + "}]");
  }
}
