# Which field is this column?

## The problem

CSV, Parquet, folders, JSON, Avro and Protobuf had four ways to match fields with columns, and three guards against near misses. Each guard knew the cases that had been reported for its
format. So a name that one format found or refused was [a silent null in another](bugs/W52-formats-disagree-about-names.md).

## The design

A format only lists its fields, as `SourceField`s.

| Class | Decides |
| --- | --- |
| `InputLayout` | Which columns this input fills. Events have no field for a derived column, so none is matched or missed. |
| `NearNames` | What an unread field may stand for: the same words in another case or nesting, a slip, or the name of a column that has a path |
| `HeaderColumns` | The columns of a CSV header, a Parquet schema and a file's folders, once for the file |
| `MisspelledKeys` | Whether a record of JSON, Avro or Protobuf lacks what a near key stands for, before `where` sees it |

`FormatsAgreeTest` draws tables with paths, unstored and derived columns and a filter. It changes one field's name in one of eight ways, and sends the same events through each format and route.
Every kind of change failed on 0.4.0. The test then found one gap in the new code, a slip within a flattened name.

## Options

| Option | Why not |
| --- | --- |
| Read a flattened or recased path, in place of refusing it | `bid_price` may be another field than `$.bid.price`. A refusal costs a rename, and a wrong guess a wrong bill. |
| Judge Avro and Protobuf once, by their whole schemas | A map's keys are in no schema, and a union has several. |
| Reject a stream's record that has a column's name and lacks its path | Events often have an `id` of their own beside an optional `$.adv.id`. Real rows would be left out. |
| Count slips against flattened paths too | `user_ip` would be doubted for `$.user.id`. Only a name with a dot is. |

## What it costs

Input that 0.4.0 stored with nulls is now refused, and so is some in which the near name really is another field. The message says how to show that.
A JSON row with a near key stays with the quick parser if it also has the right one. Before, a stream's record always took the full parser then.
