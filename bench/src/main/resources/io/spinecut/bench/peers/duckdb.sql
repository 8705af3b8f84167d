-- Hand-tuned SQL for the reference queries. Formulation.java describes the notation.
--
-- node(id, parent, last, name, w) has a row for each element, in document order; last is the
-- id of its last descendant. tour(step, change, w, leaf) has a row for each tag, in document order:
-- change is what the tag does to the sum of the open elements, and w is null on an end tag.

== Q1 join
SELECT count(*)
FROM node AS child JOIN node AS above ON above.id = child.parent
WHERE above.name = '$1' AND above.last > above.id AND child.name = '$2' AND child.w > $3

== Q1 semi-join
SELECT count(*) FROM node
WHERE name = '$2' AND w > $3 AND parent IN (SELECT id FROM node WHERE name = '$1' AND last > id)

== Q2 running maximum
SELECT count(*) FILTER (name = '$3' AND id <= covered)
FROM (SELECT id, name,
             max(last) FILTER (name = '$1' AND w > $2)
               OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS covered
      FROM node WHERE name = '$3' OR (name = '$1' AND w > $2))

== Q2 paged ranges
-- The outermost matches are disjoint ranges. Listed by page, they make the range join a hash join.
WITH matches AS (
  SELECT id, last,
         max(last) OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS covered
  FROM node WHERE name = '$1' AND w > $2 AND last > id),
pages AS (
  SELECT id, last, unnest(range(id // 512, last // 512 + 1))::INTEGER AS page
  FROM matches WHERE covered IS NULL OR covered < id)
SELECT count(*) FROM node AS below JOIN pages ON pages.page = below.id >> 9
WHERE below.name = '$3' AND below.id > pages.id AND below.id <= pages.last

== Q3 streamed tour
-- A window with no ORDER BY streams over the rows as they are stored, on one thread.
SELECT max(CASE WHEN leaf THEN open + w WHEN w > $1 THEN open END)
FROM (SELECT w, leaf, sum(change) OVER (ROWS UNBOUNDED PRECEDING) AS open FROM tour)

== Q3 blocked tour
-- A parallel prefix sum: each block's best on its own, plus the total of the blocks before it.
WITH running AS (
  SELECT step >> 16 AS block, change, w, leaf,
         sum(change) OVER (PARTITION BY step >> 16 ORDER BY step ROWS UNBOUNDED PRECEDING) AS open
  FROM tour),
blocks AS (
  SELECT block, sum(change) AS total,
         max(CASE WHEN leaf THEN open + w WHEN w > $1 THEN open END) AS best
  FROM running GROUP BY block)
SELECT max(best + before) FROM (SELECT best, sum(total) OVER (ORDER BY block) - total AS before FROM blocks)

== Q3 pruned tour
-- The block that starts highest gives a lower bound. A block whose start and gains together fall
-- short of it can't hold the answer, and needs no window.
WITH totals AS (
  SELECT step >> 8 AS block, sum(change) AS total, sum(greatest(change, 0)) + 1000 AS gains
  FROM tour GROUP BY block),
blocks AS MATERIALIZED (
  SELECT block, gains, sum(total) OVER (ORDER BY block ROWS UNBOUNDED PRECEDING) - total AS before
  FROM totals),
bound AS (
  SELECT coalesce(max(before + CASE WHEN leaf THEN open + w WHEN w > $1 THEN open END), -1e18) AS least
  FROM (SELECT before, w, leaf, sum(change) OVER (ORDER BY step ROWS UNBOUNDED PRECEDING) AS open
        FROM tour JOIN (FROM blocks ORDER BY before DESC LIMIT 1) ON block = step >> 8))
SELECT max(before + CASE WHEN leaf THEN open + w WHEN w > $1 THEN open END)
FROM (SELECT before, w, leaf,
             sum(change) OVER (PARTITION BY block ORDER BY step ROWS UNBOUNDED PRECEDING) AS open
      FROM tour JOIN (FROM blocks WHERE before + gains >= (FROM bound)) ON block = step >> 8)

== Q3 level by level
WITH RECURSIVE paths AS (
  SELECT id, last, w, w::BIGINT AS total FROM node WHERE id = 0
  UNION ALL
  SELECT child.id, child.last, child.w, paths.total + child.w
  FROM paths JOIN node AS child ON child.parent = paths.id WHERE paths.last > paths.id)
SELECT max(total) FROM paths WHERE last = id OR w > $1

== Q4 next match
SELECT count(*)
FROM (SELECT id, last FROM node WHERE name = '$1' AND last > id) AS above
ASOF JOIN (SELECT id FROM node WHERE name = '$2' AND w > $3) AS found ON found.id > above.id
WHERE found.id <= above.last

== Q4 paged gaps
-- Each element lies in one gap between matches, which ends at the first match that could be below it.
WITH gaps AS (
  SELECT coalesce(lag(id) OVER (ORDER BY id), 0) AS start, id AS found
  FROM node WHERE name = '$2' AND w > $3),
pages AS (SELECT start, found, unnest(range(start // 512, found // 512 + 1))::INTEGER AS page FROM gaps)
SELECT count(*) FROM node AS above JOIN pages ON pages.page = above.id >> 9
WHERE above.name = '$1' AND above.last > above.id
  AND above.id >= start AND above.id < found AND found <= above.last
