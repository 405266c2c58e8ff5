# From an empty cluster to a chart

**Problem.** Tried as a new user would, an empty console offered only the name of an HTTP request. And nothing showed what queries cost, or why one was slow.

**A table from a sample.** The router suggests types, and the page previews the sample with the very reader that an append uses. So the preview cannot disagree with the load, and a suggestion is never more than that.
It errs towards keeping values: `007` is text, `2.50` is a decimal, and a number is offered as the time only if its field is named like one, since ids look the same.

| Option for the load | Verdict |
| --- | --- |
| Cut the file into batches in the browser | Rejected without a trial. It would be a second CSV reader, and a bad row would leave half a file in the table. |
| **One append, of up to 64 MiB** | Whole or not at all, and safe to repeat. Larger files and Parquet are sent to `load`. |

A `PUT` creates or changes, so a name that is taken would have loaded the file into somebody's table. It now takes `If-None-Match: *`.

**Where the time went.** Each query notes when it first asks the stores, and how long any scan is out. The counters add those up, and keep the slowest query's own figures, so the page needs no log of single queries.
The stores' share is not divided into queueing, fetching and scanning, since their replies do not say. `files_fetched` tells whether storage was involved.

**Narrow screens.** A table that would not fit wraps each row, with its headings. The list of jobs has 16 columns, and always does.
