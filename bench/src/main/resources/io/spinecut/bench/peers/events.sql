-- J1 to J5 ask what JSONBench's five queries ask. "sql" is for both peers, and a name in braces is a literal.
== load duckdb
CREATE TABLE arrived AS FROM read_ndjson('{file}', sample_size = 200000, field_appearance_threshold = 0);
CREATE VIEW events AS SELECT did, time_us, kind, a.commit.operation AS operation, a.commit.collection AS collection,
  a.commit.cid AS cid, a.commit.record.text AS text, a.commit.record.reply.parent.cid AS parent FROM arrived a;
CHECKPOINT
-- In order of time, with a column for each path.
== load clickhouse
CREATE TABLE arrived (data JSON(kind LowCardinality(String), commit.operation LowCardinality(String),
  commit.collection LowCardinality(String), did String, time_us UInt64))
ENGINE = MergeTree ORDER BY data.time_us
-- JSONBench's own layout: sorted for its five queries, with the other paths stored together.
== load clickhouse-sorted
DROP TABLE arrived SYNC;
CREATE TABLE arrived (data JSON(max_dynamic_paths = 0, kind LowCardinality(String), commit.operation LowCardinality(String),
  commit.collection LowCardinality(String), did String, time_us UInt64) CODEC(ZSTD(1)))
ENGINE = MergeTree ORDER BY (data.kind, data.commit.operation, data.commit.collection, data.did, data.time_us)
== load clickhouse-rows
INSERT INTO arrived SELECT * FROM file('{file}', JSONAsObject);
OPTIMIZE TABLE arrived FINAL;
CREATE OR REPLACE VIEW events AS SELECT data.did AS did, data.time_us AS time_us, data.kind AS kind,
  data.commit.operation AS operation, data.commit.collection AS collection, data.commit.cid.:String AS cid,
  data.commit.record.text.:String AS text, data.commit.record.reply.parent.cid.:String AS parent FROM arrived
== J1 spinecut
for $e in /json/_ group by $c := $e/commit/collection order by count($e) descending return [$c, count($e)]
== J1 sql
SELECT collection, count(*) AS n FROM events GROUP BY 1 ORDER BY n DESC, 1 NULLS FIRST
== J2 spinecut
for $e in /json/_[kind = 'commit' and commit/operation = 'create'] group by $c := $e/commit/collection
order by count($e) descending return [$c, count($e), count(distinct-values($e/did))]
== J2 sql
SELECT collection, count(*) AS n, count(DISTINCT did) FROM events WHERE kind = 'commit' AND operation = 'create'
GROUP BY 1 ORDER BY n DESC, 1
== J3 spinecut
for $e in /json/_[kind = 'commit' and commit/operation = 'create'
  and commit/collection = ('app.bsky.feed.post', 'app.bsky.feed.repost', 'app.bsky.feed.like')]
group by $h := $e/time_us idiv 3600000000 mod 24, $c := $e/commit/collection return [$c, $h, count($e)]
== J3 duckdb
SELECT collection, time_us // 3600000000 % 24, count(*) FROM events WHERE kind = 'commit' AND operation = 'create'
  AND collection IN ('app.bsky.feed.post', 'app.bsky.feed.repost', 'app.bsky.feed.like') GROUP BY 1, 2 ORDER BY 2, 1
== J3 clickhouse
SELECT collection, intDiv(time_us, 3600000000) % 24, count(*) FROM events WHERE kind = 'commit' AND operation = 'create'
  AND collection IN ('app.bsky.feed.post', 'app.bsky.feed.repost', 'app.bsky.feed.like') GROUP BY 1, 2 ORDER BY 2, 1
== J4 spinecut
(: limit 3 :) for $e in /json/_[kind = 'commit' and commit/operation = 'create' and commit/collection = 'app.bsky.feed.post']
group by $u := $e/did order by min($e/time_us) return [$u, min($e/time_us)]
== J4 sql
SELECT did, min(time_us) FROM events WHERE kind = 'commit' AND operation = 'create' AND collection = 'app.bsky.feed.post'
GROUP BY 1 ORDER BY 2 LIMIT 3
== J5 spinecut
(: limit 3 :) for $e in /json/_[kind = 'commit' and commit/operation = 'create' and commit/collection = 'app.bsky.feed.post']
group by $u := $e/did let $span := max($e/time_us) - min($e/time_us) order by $span descending return [$u, $span]
== J5 sql
SELECT did, max(time_us) - min(time_us) FROM events WHERE kind = 'commit' AND operation = 'create' AND collection = 'app.bsky.feed.post'
GROUP BY 1 ORDER BY 2 DESC LIMIT 3
== look-up spinecut
for $e in /json/_[commit/cid = '{cid}'] return [$e/did, $e/time_us]
== look-up sql
SELECT did, time_us FROM events WHERE cid = '{cid}'
== distinct spinecut
count(distinct-values(/json/_[time_us >= {early}]/did))
== distinct sql
SELECT count(DISTINCT did) FROM events WHERE time_us >= {early}
== top-ten spinecut
(: limit 10 :) for $e in /json/_[time_us >= {early}] group by $u := $e/did
order by count($e) descending, $u return [$u, count($e)]
== top-ten sql
SELECT did, count(*) AS n FROM events WHERE time_us >= {early} GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10
== median spinecut
for $e in /json/_[time_us >= {early} and kind = 'commit'] group by $c := $e/commit/collection
return [$c, quantile($e/time_us, 0.5)]
== median duckdb
SELECT collection, quantile_disc(time_us, 0.5) FROM events WHERE time_us >= {early} AND kind = 'commit' GROUP BY 1 ORDER BY 1
== median clickhouse
SELECT collection, quantileExactLow(0.5)(time_us) FROM events WHERE time_us >= {early} AND kind = 'commit' GROUP BY 1 ORDER BY 1
== word spinecut
count(/json/_/commit/record/text[contains(., '{word}')])
== word sql
SELECT count(*) FROM events WHERE text LIKE '%{word}%'
== semi-join spinecut
count(/json/_/commit/record/reply/parent[cid = /json/_[time_us >= {early} and commit/collection = 'app.bsky.feed.post']/commit/cid])
== semi-join sql
SELECT count(*) FROM events WHERE parent IN (SELECT cid FROM events WHERE time_us >= {early} AND collection = 'app.bsky.feed.post')
== join spinecut
sum(for $r in /json/_[commit/record/reply], $p in /json/_[time_us >= {early} and commit/collection = 'app.bsky.feed.post']
  where $r/commit/record/reply/parent/cid = $p/commit/cid return $r/time_us - $p/time_us)
== join sql
SELECT sum(r.time_us - p.time_us)
FROM (SELECT cid, time_us FROM events WHERE time_us >= {early} AND collection = 'app.bsky.feed.post') AS p
JOIN (SELECT parent, time_us FROM events WHERE collection = 'app.bsky.feed.post' AND parent IS NOT NULL) AS r ON r.parent = p.cid
== user spinecut
count(/json/_[did = '{did}'])
== user sql
SELECT count(*) FROM events WHERE did = '{did}'
== minute spinecut
count(/json/_[time_us >= {minute} and time_us < {minute} + 60000000 and commit/collection = 'app.bsky.feed.post'])
== minute sql
SELECT count(*) FROM events WHERE time_us >= {minute} AND time_us < {minute} + 60000000 AND collection = 'app.bsky.feed.post'
