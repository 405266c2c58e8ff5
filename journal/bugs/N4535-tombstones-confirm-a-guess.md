# N4535: a tombstone confirms a guess at an erased row

**Found by** a review of the journal and the manual, by a model.

**How it showed.** With only the table's metadata, the test picks the erased row out of 100 guesses.

**Cause.** A tombstone is a digest that needs no secret from outside the metadata. Its spare sums also let up to four columns be guessed one by one.

**Not fixed.** No fix has been tried since that review. The marked test is `TombstonesTest.theMetadataAloneConfirmsNoGuessAtAnErasedRow`.
