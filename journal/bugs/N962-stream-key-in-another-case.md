# N962 and N963: a stream stored null for a key that was nearly a column's

- **Cause:** unknown keys are ignored, and the check of [N670](N670-misspelled-json-key.md) needs a whole batch.
- **Fix (N962):** a record of JSON, Avro or Protobuf is rejected if it lacks a key and has one that differs only in case and word breaks. It is kept, and can be replayed.
- **Left to [N963](N963-a-stream-stored-null-for-a-misspelled-key.md):** a wrong letter. Rejecting those would also reject every sparse record with `user_ip` and no `user_id`, and so leave real spend out.
  Remembering earlier records would make the same offsets give other rows after a writer is lost. `required` catches the slip.
- **Tests:** `RecordKeysTest`, `ProtobufRecordTest`.
