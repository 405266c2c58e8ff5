# N670: a misspelled JSON key stored nulls

- **Cause:** unknown keys are ignored, and only headers were checked for slips.
- **Fix:** a pushed or loaded batch is refused if an object lacks a key and has an unknown one that is one slip from it, or differs only in case and word breaks.
- **Not taken:** judging each row alone. A sparse row with `user_ip` and no `user_id` is right, so a key is cleared if any row of the batch has both.
- **Left:** a stream's records stand alone, and must be read alike however they are batched. [N962](N962-stream-key-in-another-case.md) has those.
- **Cost:** an unknown name is compared once in a batch. Rows with a suspect key take the full parser until it is cleared. This was not timed.
- **Test:** `NdjsonTest`.
