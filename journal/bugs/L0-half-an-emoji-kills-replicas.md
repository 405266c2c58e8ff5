# L0: half an emoji kills every replica

**Found by** an independent tester, which was a model.

**How it showed.** A job failed with an error that quoted a row, and an emoji stood at its 2,000th unit. All three replicas exited, and again at
every start. `restore` failed alike. A long unknown table name did the same through the refusal that is kept for retries, and a long statement got 500.

**Cause.** The catalog cut errors with `substring`, and Smile refuses to write half of a surrogate pair. The command itself was sound, so it was in
the log, and each replay made the half character anew. The deeper fault was an encoder that could refuse a state which the rules had accepted.

**Fix.**
- The binary encoder takes any text, and writes half a character as U+FFFD. Logs of 0.2.0 therefore replay under their own rules, and can be stored.
- Its reader has no limit on a name or a string. A map key of over 50,000 characters was written and could not be read back, which nobody had reported.
- Every cut of users' text goes through `Texts`. In the catalog that is a rule of version 3.
- Half a character in a JSON body or in `U&'...'` gets 400, since two ids that differed only there would be stored as one. So does SQL that is not UTF-8,
  which was decoded with replacements, so that `DELETE ... WHERE s <> 'Zürich'` in Latin-1 removed Zürich too.

**Tests.** `AwkwardCommandsTest` sends seeded awkward text through the commands under each version of the rules, and `AwkwardTextTest` through the endpoints.
Both failed before. `UnencodableClusterTest` starts and restores a folder that 0.2.0 had killed.

**Wrong turn.** Moving the length's constant to another class failed `FrozenRulesTest`, which pins constants by their place.

**Cost.** One more pass over each string of a JSON request.
