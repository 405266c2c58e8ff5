# An upgrade copies nothing

## Problem

A replace upgrades every pending segment, and carries every append that it did not read. It must
switch 720 hours without holding up appends, also with 1,500,000 segments and 50,000 abandoned
allocations. Druid writes a new record for each, and many of its races come from those records'
names getting out of step.

## Decision

- **Ids are derived.** An entry's id is its table, bucket, version and partition, and its partition
  is its origin. The entry records the version that it entered, and the bucket records the version
  that it hid. A new version shares the old one's pending list, which gives each pending entry a new
  id and a parent at no cost. The other option, a new record for each, was not built: its cost
  follows the abandoned allocations.
- **Committed entries are sorted by their last append commit.** A replace's input is then a prefix,
  found by one search, and the carried entries are the rest. There is no list of inputs or of
  carried appends to keep in step with merges. `exportedAt` is the same cut at an earlier position.
- **Outputs are staged in the timeline**, inside their lock, and get their origins then. Followers
  receive them part by part. A compaction's totals are also checked off part by part.
- **Hidden entries are queued as one slice for each bucket**, and released 2,048 to a tick.

The price is that partition numbers are large and not consecutive.

## A wrong guess

The first delta format sent carried entries again, on the guess that there would be few. With one
second of 5,000 commits during the lock, the delta of a 720-hour switch was 1,816,263 bytes, and took
a follower 30 ms. Followers now compute the switch from the lock that they already hold: 19,610 bytes
and 7 ms. Each is one run of `CatalogMeasurement 1500000 50000` on a busy machine.
