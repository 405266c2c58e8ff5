# W55: a replay read a record with the schema of the stream's new registry

**Found by** an independent tester, which was a model.

**How it showed.** A stream rejected an Avro record of 1 click and a spend of 900. It then moved to another topic and registry, where that id meant another schema. A replay stored 900 clicks and a spend of 1.

**Cause.** A replay used the stream's present definition, and nothing said which one a record had come with.

**Fix.** When a stream with rejected records changes its topic, format or registry, or is deleted, the catalog keeps how it read them. Each record knows the commit that rejected it, so a replay finds its source and asks that registry.

People also change a stream because its format or registry was wrong, and then replay. So a record that its own source cannot read is given to the present one, but only if the topic's id is the same.
Any other stays rejected, as does one whose registry is out of reach. `?ignoreMoves=true` is the way out for a registry that has only changed its address.

| Option | Verdict |
| --- | --- |
| Store the schema, or its digest, with each record | It would not cover the records that 0.4.0 rejected, nor those whose schema was missing at the time. |
| Refuse the change while records are kept | It would refuse the correction of a wrong format. |
| Keep the former source in the catalog | **Chosen.** |

A wrong registry usually has the id too, so a replay after its correction needed that parameter, unlike in 0.4.0. Trying the present one after any failure would bring the swap back.
It is tried only if the record's bytes contradict the former schema, and the topic is the same. After other failures the record's reason names the parameter.

**Second fix.** Changes from before the upgrade is finalized are not on record, but the earlier rules did keep which topics a stream has left. All that such a stream rejected by then now counts as of an unknown source, and a replay holds back the records that name a schema.

**Left, with no fix.** A change of the registry alone under the earlier rules leaves the same catalog as no change. Holding back all older records would make every user vouch for a move that few have made. A registry that is rebuilt with other ids under the same URL cannot be told from the old one.

**Tests.** `ReplaySchemasTest`, and `RegistryStreamTest.aReplayAfterAMoveAsksTheRegistryThatTheRecordCameWith`.

**Cost.** The old registry's sealed password stays in the catalog for as long as those records do.
