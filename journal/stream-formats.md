# Avro, Protobuf, paths and required columns

## Where the rules live

`path` and `required` belong to the table, not to the stream, so that appends, loads, streams and replays agree, and so that the
repair of a renamed field is one `PUT` and a replay. All formats walk one tree of paths, `FieldPaths`, and end in `RowAssembler`.

A column with a path is not also read by its name in JSON. That would have let an export be loaded back unchanged, but
`{"id": 1, "user": {}}` would then fill a column at `$.user.id` with the event's id. So an export writes the nested form instead, and
paths that could not all be written in one record are refused when the table is defined.

## Libraries

| Need | Choice | Why |
| --- | --- | --- |
| Avro | Apache Avro's schemas and `BinaryDecoder`, with our own walk | `GenericDatumReader` makes an object of every field, and allocates what a damaged length asks for. One such record would end a writer, and then each writer that took its task over. |
| Protobuf | `DynamicMessage` | It has the rules for presence, oneofs, packed and repeated fields. A walk over `CodedInputStream` would be faster, and would have to repeat them. |
| `.proto` text | None | A registry serves descriptors with `?format=serialized`. Parsing the text would need another library. |
| The registry | The JDK's HTTP client | Two GET requests. Confluent's client is not on Maven Central. |

Protobuf files a value of the wrong wire type under unknown fields and reads the field as zero. We reject such a record,
or a field whose type was changed would be billed as 0.

Taking turns on one thread of a busy machine, the median 11-field click took 595 ns as flat JSON, 580 nested and all required, 709 as Avro and 1,668 as Protobuf.

## Rejecting or waiting

A record must never stall its stream for ever, and an outage must never turn good records into rejected ones. So only the registry's
own codes for a missing subject, version or schema reject. Any other answer, a plain 404 from a wrong URL included, stalls.
Schemas are looked up as part of the fetch, off the task's loop, so a registry's failure takes the path that a broker's does.

No real registry was run. The tests' stand-in follows its documented REST API, beside a real broker.

## Kafka's OAuth

We believed that it only lacked a JVM property in the manual. The first test with a token endpoint showed that it had never worked:
Kafka's login loads a class of jose4j, which its client does not declare as a dependency.
