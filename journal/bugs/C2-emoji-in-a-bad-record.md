# C2: an emoji in a bad record stops a stream

**Found by** an independent tester, which was a model.

**How it showed.** A record had text in a `long` column, with an emoji at its 60th unit. The stream stalled for good with a `StreamWriteException`.

**Cause.** `BadValue.quote` cut the value inside the emoji, the rejected record could not be encoded, and the writer took that for an outage of storage.

**Fix.** That of [L0](L0-half-an-emoji-kills-replicas.md): the quote is cut between characters, and the encoder takes any text, such as a lone `\ud83d`
that the record itself spelled.

**Test.** `AwkwardTextTest.aBadValueIsQuotedInWholeCharacters`, and `AwkwardCommandsTest` for the encoder.

**Cost.** None.
