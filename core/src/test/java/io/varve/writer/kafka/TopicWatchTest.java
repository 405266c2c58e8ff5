package io.varve.writer.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class TopicWatchTest {
  @Test
  void aBrokerThatWithholdsThePolicyExcusesNoGap() {
    var denied = new DescribeConfigsResult().setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());

    assertThat(TopicWatch.whyNoGaps(new DescribeConfigsResponseData().setResults(List.of(denied))))
        .contains("DescribeConfigs");
  }
}
