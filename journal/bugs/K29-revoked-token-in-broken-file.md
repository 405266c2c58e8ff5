# K29: a revoked token stayed valid if the edit broke `tokens.json`

[E17](E17-token-file-keeps-rights.md) has since replaced this fix and its lenient reader.

- **Found by** the developers, who had listed it as a caveat.
- **Showed as** a removed token that went on working, with only a line in the node's log to say so.
- **Cause:** `TokenReloader` took all of a file or none of it.
- **Fix:** a broken file grants nothing, but takes away whatever its text does not spell out any more (`BrokenTokenFile`): a token that is
  gone, commented out or in another list, a changed level, a changed filter. Heartbeats bring the problem to `/v1/status`, without the
  parser's message, which may quote a token. An empty set of tokens meant "everyone is an admin", and only `Tokens.NONE` means that.
- **Tests:** `TenantsTest`, whose last case had required the old behaviour, and `BrokenTokenFileTest`.
- **Cost:** a file that is emptied or cut short refuses the tokens that it lacks, until it is mended.

## The first fix read too loosely

It searched the text from one well-formed name to the next. A tester, which was a model, kept an admin token by moving it under
`"revoked (left in May)"` or an unquoted key, and a tenant's wide filter by adding a condition after its closing quote, or giving the key twice.
`BrokenJson` now follows the brackets, and a right stays only where it stands alone in its own place. Where two entries have a token, both
must agree.

That second reader at first took a comment above the opening brace for a name, which locked everyone out, and compared filters by their
spelling, escapes included. Another tester found both, and `BrokenTokenFileTest` has them.

## The second fix read too strictly

Testers, which were models, locked everyone out with a first line `Tokens:`, and with any typo in a UTF-16 file. The reader took the outermost
object to begin at a certain bracket, and the bytes to be UTF-8. It now judges places from wherever the file's own lists stand, in the encoding
that the JSON parser finds. A test that makes every slip of one key then showed two more ways: a lost quote turned the rest of a line
inside out, and a stray brace swallowed the later lists. Where no list can be made out at all, as with `"admn"` or single quotes, a token
stays if the text has it outside comments, under its level if that is spelt anywhere.

The cost: renaming a file's only list to `"revoked"` cannot be told from a typo, and revokes nothing. A typo inside the only token or named entry still costs that one.
