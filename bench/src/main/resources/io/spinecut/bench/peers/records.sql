-- The queries on flat records, for DuckDB's typed tables. Formulation.java describes the format.
== C1 filter
SELECT count(*) FROM comments WHERE score > $1
== C2 filter
SELECT coalesce(sum(score), 0) FROM comments WHERE author = '$1'
== C3 filter
SELECT count(*) FROM comments WHERE toxicity > $1::DOUBLE AND created >= TIMESTAMP '$2-01'
== C4 count distinct
SELECT count(DISTINCT author) FROM comments WHERE score > $1 AND score < $2
== C4 count of groups
SELECT count(*) FROM (SELECT author FROM comments WHERE score > $1 AND score < $2 GROUP BY author)
== C5 contains
SELECT count(*) FROM comments WHERE contains(body, '$1')
== C6 filter
SELECT count(*) FROM comments WHERE id = $1
== E1 filter
SELECT count(*) FROM entities WHERE links > $1
== E2 filter
SELECT coalesce(sum(links), 0) FROM entities WHERE editor = '$1' AND type = '$2'
== E3 filter
SELECT coalesce(any_value(editor), '') FROM entities WHERE id = '$1'
== E4 greatest of the list
SELECT count(*) FROM entities WHERE list_max([one.amount FOR one IN claims['P31']]) > $1
== E4 keys first
SELECT count(*) FROM entities
WHERE map_contains(claims, 'P31') AND len([1 FOR one IN claims['P31'] IF one.amount > $1]) > 0
== E5 count distinct
SELECT count(DISTINCT retired) FROM entities WHERE retired != '$1'
