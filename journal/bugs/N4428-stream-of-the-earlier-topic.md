# N4428: the console streamed the sampled topic, and not the one in its field

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** After Topic was edited, Create still started a stream on the old one.

**Cause.** `create.js` kept the sample's settings.

**Fix.** Editing the brokers, the topic or the settings takes a topic's sample away.

**Cost.** The choices of types go with it.

**Test.** `ConsoleTest.aSampleIsNotOfferedForAnotherTopic`
