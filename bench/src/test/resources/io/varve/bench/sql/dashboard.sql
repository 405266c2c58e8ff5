-- One query a line, for DashboardSqlTest. After " -- " comes DuckDB's spelling, where it differs.
-- Joins on unique keys
SELECT name, COUNT(*), SUM(n) FROM events e JOIN names a ON e.k = a.k GROUP BY 1
SELECT name, COUNT(*), SUM(n * rate), AVG(rate) FROM events e LEFT JOIN names a ON a.k = e.k GROUP BY 1
SELECT name, SUM(ROUND(n * rate, 2)), MAX(rate), COUNT(DISTINCT s) FROM names JOIN events USING (k) GROUP BY name
SELECT k, name, id FROM names a RIGHT JOIN events e USING (k) WHERE id < 40
SELECT * FROM (SELECT k, id FROM events WHERE id < 20) e LEFT JOIN (SELECT name, k FROM names) a USING (k)
SELECT a.*, e.id FROM events e JOIN names a ON e.k = a.k AND a.name <> 'two' AND e.n > a.rate * 20 WHERE id < 200
SELECT e.id, a.name FROM events e LEFT JOIN names a ON e.k = a.k AND e.n > 100 AND a.rate > 1 WHERE id < 200
SELECT COUNT(*), SUM(x) FROM events e JOIN names a ON e.k = a.k WHERE a.name = 'one' OR a.rate > 2
SELECT COUNT(*) FROM events e LEFT JOIN names a ON e.k = a.k WHERE a.name IS NULL
SELECT COUNT(*) FROM events e LEFT JOIN names a ON e.k = a.k WHERE NOT (a.name LIKE 't%')
SELECT COUNT(*) FROM events e LEFT JOIN names a ON e.k = a.k WHERE a.name = 'nobody'
SELECT a.name, b.name, COUNT(*) FROM events e JOIN names a ON e.k = a.k LEFT JOIN names b ON b.k = e.n % 5 GROUP BY 1, 2
SELECT a.name, COUNT(*) FROM events e JOIN names a ON e.x = a.rate GROUP BY 1
SELECT a.name, COUNT(*) FROM events e JOIN names a ON e.n = a.rate GROUP BY 1
SELECT e.s, SUM(e.n), MAX(top.total) FROM events e JOIN (SELECT s, u, SUM(n) AS total FROM events GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 5) top ON e.s = top.s AND e.u = top.u GROUP BY 1
SELECT SUM(e.n * o.n), COUNT(o.s) FROM events e JOIN events o ON e.id = o.id + 1
SELECT k, SUM(n) * 1.0 / MAX(total) FROM events CROSS JOIN (SELECT SUM(n) AS total FROM events) GROUP BY 1 -- SELECT k, SUM(n)::DOUBLE / MAX(total) FROM events CROSS JOIN (SELECT SUM(n) AS total FROM events) GROUP BY 1
SELECT name, total FROM (SELECT k, SUM(n) AS total FROM events GROUP BY k) g JOIN names USING (k)
SELECT e.id, a.name FROM events e LEFT JOIN (SELECT * FROM names WHERE k > 99) a ON e.k = a.k WHERE id < 3
SELECT COUNT(*) FROM events e JOIN (SELECT * FROM names WHERE k > 99) a ON e.k = a.k
SELECT name, u, SUM(rate * n), SUM(x * a.k), SUM(n * rate) FILTER (WHERE b), AVG(n), MIN(s) FROM events e LEFT JOIN names a ON e.k = a.k WHERE rate IS NULL OR rate > e.k - 3 GROUP BY 1, 2
SELECT SUM(n * rate), COUNT(*) FROM events e JOIN names a ON e.k = a.k WHERE id < 0
SELECT e.k, name, 'x' AS c, SUM(n) FROM events e LEFT JOIN names a ON e.k = a.k WHERE e.k IN (1, 5, 3, 3) GROUP BY 1, 2, 3 HAVING SUM(n) > 0 ORDER BY 4 DESC LIMIT 2
SELECT id, name FROM events e JOIN names a ON e.k = a.k WHERE e.k = '2' AND id < 99
SELECT o.s, COUNT(*) FROM events e JOIN events o ON e.k = o.id GROUP BY 1
SELECT COUNT(*) FROM events e JOIN names a ON e.k = a.k WHERE 40 % (a.k - 20) = 2 -- SELECT COUNT(*) FROM events WHERE k = 1
-- Joins that repeat rows, or keep the smaller side
SELECT tag, COUNT(*), SUM(n), AVG(x), MIN(s) FROM events e JOIN tags t ON e.k = t.k WHERE b GROUP BY 1
SELECT tag, UPPER(s), COUNT(*), SUM(n + 1) FROM events e LEFT JOIN tags t ON e.k = t.k WHERE tag IS NULL OR n > 9 GROUP BY 1, 2
SELECT tag, SUM(n * t.k), COUNT(DISTINCT s) FROM events e JOIN tags t ON e.k = t.k GROUP BY 1
SELECT name, COUNT(*), COUNT(id), SUM(n) FROM names a LEFT JOIN events e ON e.k = a.k GROUP BY 1
SELECT name, COALESCE(u, '-'), SUM(COALESCE(n, 1000)) FROM names a LEFT JOIN events e ON e.k = a.k AND e.n > 198 GROUP BY 1, 2
SELECT name, COALESCE(u, '-'), COUNT(*) FROM names a LEFT JOIN events e ON e.k = a.k AND e.n > 198 AND a.k > 1 GROUP BY 1, 2
SELECT k, a.k, t.k, name, tag FROM names a FULL JOIN tags t USING (k)
SELECT k, a.k, t.k, e.id FROM names a LEFT JOIN tags t USING (k) JOIN events e USING (k) WHERE e.id < 9
SELECT name, tag FROM names, tags WHERE names.k < tags.k
SELECT name, COUNT(*) FROM events e JOIN names a ON e.n BETWEEN a.k AND a.k + 3 GROUP BY 1
SELECT COUNT(*), SUM(n) FROM events CROSS JOIN names WHERE id < 0
SELECT id, tag FROM events e JOIN tags t ON e.k = t.k ORDER BY id DESC, tag LIMIT 7
SELECT name, tag, COUNT(*) FROM events e JOIN tags t ON e.k = t.k JOIN names a ON a.k = t.k WHERE name > 'p' GROUP BY 1, 2
-- LOOKUP and subqueries
SELECT LOOKUP(k, 'names'), COUNT(*) FROM events GROUP BY 1 -- SELECT name, COUNT(*) FROM events LEFT JOIN names USING (k) GROUP BY 1
SELECT LOOKUP(CAST(k AS VARCHAR), 'tags', '?'), SUM(n) FROM events GROUP BY 1 -- SELECT COALESCE(v, '?'), SUM(n) FROM events LEFT JOIN (SELECT k, arg_max(tag, __time) AS v FROM tags GROUP BY k) USING (k) GROUP BY 1
SELECT COUNT(*) FROM events WHERE LOOKUP(k, 'names') IN ('one', 'two') -- SELECT COUNT(*) FROM events WHERE k IN (1, 2)
SELECT v, COUNT(*) FROM events e JOIN lookup.names l ON e.k = l.k GROUP BY 1 -- SELECT name, COUNT(*) FROM events JOIN names USING (k) GROUP BY 1
SELECT k IN (SELECT k FROM names), k NOT IN (SELECT k FROM tags), k IN (SELECT k FROM names WHERE FALSE), COUNT(*) FROM events GROUP BY k
SELECT n IN (SELECT rate FROM names WHERE rate > 0), n NOT IN (SELECT rate FROM names), COUNT(*) FROM events GROUP BY 1, 2
SELECT COUNT(*), SUM(n) FROM events WHERE id IN (SELECT id + 1 FROM events WHERE b)
SELECT COUNT(*) FROM events WHERE id + n NOT IN (SELECT id FROM events WHERE b)
SELECT COUNT(*) FROM events WHERE id NOT IN (SELECT id + n FROM events WHERE b)
SELECT s, COUNT(*) FROM events WHERE s IN (SELECT s FROM events GROUP BY s ORDER BY SUM(n) DESC LIMIT 3) GROUP BY s
SELECT COUNT(*), (SELECT MAX(rate) FROM names), (SELECT k FROM names WHERE FALSE) FROM events WHERE __time >= (SELECT MAX(__time) FROM events) - INTERVAL '1' HOUR
SELECT k FROM events GROUP BY k HAVING SUM(x) > (SELECT AVG(x) * 900 FROM events) AND EXISTS (SELECT 1 FROM tags) AND NOT EXISTS (SELECT * FROM tags WHERE k = 77)
-- UNION
SELECT k, name FROM names UNION ALL SELECT k, tag FROM tags UNION ALL SELECT NULL, 'end'
SELECT k FROM names UNION SELECT k FROM events UNION SELECT k FROM tags
SELECT k FROM (SELECT k FROM tags UNION SELECT k FROM names UNION ALL SELECT k FROM names)
SELECT side, s, COUNT(*), SUM(n), AVG(n), MAX(x) FROM (SELECT 'a' AS side, * FROM events WHERE b UNION ALL SELECT 'b', * FROM events WHERE k = 1) WHERE n > 5 GROUP BY 1, 2 HAVING COUNT(*) > 90
SELECT COUNT(*), SUM(n) FROM (SELECT n FROM events UNION ALL SELECT k FROM names) WHERE n > 9999
SELECT COUNT(DISTINCT s), MIN(k) FROM (SELECT k, s FROM events UNION ALL SELECT k, name FROM names)
SELECT STDDEV(v), COUNT(*) FROM (SELECT x AS v FROM events UNION ALL SELECT k FROM names)
SELECT id, n FROM events WHERE b UNION ALL SELECT -id, k FROM events ORDER BY 2 DESC, 1 LIMIT 5 OFFSET 3
SELECT 1 FROM (SELECT k FROM names UNION ALL SELECT k FROM tags)
(SELECT k, SUM(n) FROM events GROUP BY k ORDER BY 2 DESC LIMIT 2) UNION ALL SELECT k, rate FROM names
WITH both_ AS (SELECT k, n FROM events UNION ALL SELECT k, 1 FROM tags) SELECT name, SUM(n) FROM both_ JOIN names USING (k) GROUP BY ROLLUP (name)
-- Grouping sets
SELECT k, u, GROUPING(k, u), COUNT(*), SUM(n), AVG(x), MIN(s) FROM events GROUP BY ROLLUP (k, u)
SELECT k, b, u, GROUPING(u), COUNT(DISTINCT s) FROM events GROUP BY k, CUBE (b, u)
SELECT k, u, SUM(n) FROM events GROUP BY GROUPING SETS ((k), (u), (), (k)) HAVING SUM(n) > 50000
SELECT k, u, b FROM events GROUP BY ROLLUP ((k, u), b)
SELECT COALESCE(UPPER(u), 'all'), k + 1, COUNT(*) FILTER (WHERE b) FROM events GROUP BY CUBE (UPPER(u), k) ORDER BY GROUPING(k) DESC, 3 DESC, 1, 2 LIMIT 6
SELECT k, COUNT(*), SUM(n) FROM events WHERE id < 0 GROUP BY ROLLUP (k)
SELECT k, GROUPING(k) FROM events GROUP BY k
SELECT TIMESTAMP_TO_MILLIS(TIME_FLOOR(__time, 'P1M')) AS m, SUM(n) FROM events GROUP BY ROLLUP (m) -- SELECT epoch_ms(date_trunc('month', __time)), SUM(n) FROM events GROUP BY ROLLUP (date_trunc('month', __time))
SELECT DISTINCT COUNT(*) > 900 FROM events GROUP BY ROLLUP (k)
-- Windows
SELECT id, ROW_NUMBER() OVER (PARTITION BY k ORDER BY id DESC), RANK() OVER w, DENSE_RANK() OVER w, PERCENT_RANK() OVER w, CUME_DIST() OVER w FROM events WINDOW w AS (PARTITION BY u, b ORDER BY s DESC NULLS FIRST, x)
SELECT id, NTILE(7) OVER w, NTILE(5000) OVER w, LAG(s) OVER w, LEAD(n, 2) OVER w, LAG(n, 3, -1) OVER w, LEAD(x, 0) OVER w FROM events WINDOW w AS (PARTITION BY k ORDER BY id)
SELECT id, SUM(n) OVER (), AVG(n) OVER (PARTITION BY s), COUNT(*) OVER (ORDER BY k), MAX(s) OVER (PARTITION BY k ORDER BY n), SUM(x) FILTER (WHERE b) OVER (ORDER BY __time) FROM events
SELECT id, SUM(x) OVER w, MIN(x) OVER w, MAX(s) OVER w, COUNT(n) OVER w, FIRST_VALUE(s) OVER w, LAST_VALUE(n) OVER w, NTH_VALUE(n, 3) OVER w FROM events WINDOW w AS (PARTITION BY k ORDER BY id ROWS BETWEEN 3 PRECEDING AND 1 FOLLOWING)
SELECT id, SUM(n) OVER (w ROWS BETWEEN 5 PRECEDING AND 2 PRECEDING), COUNT(*) OVER (w ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING), LAST_VALUE(id) OVER (w ROWS BETWEEN 2 FOLLOWING AND 4 FOLLOWING), AVG(x) OVER (w ROWS 9 PRECEDING) FROM events WINDOW w AS (PARTITION BY u ORDER BY id)
SELECT id, SUM(k) OVER (ORDER BY n RANGE BETWEEN 3 PRECEDING AND 2 FOLLOWING), COUNT(*) OVER (PARTITION BY b ORDER BY x DESC RANGE BETWEEN 1.5 PRECEDING AND CURRENT ROW), MIN(id) OVER (ORDER BY n DESC NULLS FIRST RANGE BETWEEN 1 FOLLOWING AND 4 FOLLOWING) FROM events
SELECT id, SUM(n) OVER (PARTITION BY k ORDER BY __time RANGE INTERVAL '15' MINUTE PRECEDING) FROM events
SELECT k, u, SUM(n), SUM(SUM(n)) OVER (PARTITION BY k ORDER BY u), SUM(x) / SUM(SUM(x)) OVER (), RANK() OVER (ORDER BY COUNT(*) DESC) FROM events GROUP BY k, u HAVING COUNT(*) > 20
SELECT * FROM (SELECT k, s, ROW_NUMBER() OVER (PARTITION BY k ORDER BY SUM(n) DESC, s) AS place FROM events GROUP BY k, s) WHERE place <= 2
SELECT k, id FROM events QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY __time DESC, id) = 1
SELECT id FROM events ORDER BY SUM(n) OVER (PARTITION BY s) DESC, id LIMIT 4
SELECT DISTINCT k, COUNT(*) OVER (PARTITION BY k) FROM events
SELECT k, u, RANK() OVER (PARTITION BY GROUPING(k, u) ORDER BY SUM(n)) FROM events GROUP BY ROLLUP (k, u)
SELECT name, SUM(rate) OVER (ORDER BY k), AVG(rate) OVER (), LAG(rate, 1, 0) OVER (ORDER BY k), COUNT(*) OVER (ORDER BY rate RANGE 0.5 PRECEDING) FROM names
SELECT SUM(n) OVER (ORDER BY s) FROM events WHERE id < 0
SELECT ROW_NUMBER() OVER (), COUNT(*) OVER () FROM names
-- Aggregates
SELECT k, STDDEV(n), STDDEV_POP(x), VARIANCE(x), VAR_POP(DISTINCT n), STDDEV_SAMP(n) FILTER (WHERE id = 5), STDDEV(n + 1000000000) FROM events GROUP BY k
SELECT STDDEV(rate), VAR_POP(k) FILTER (WHERE k = 1), VAR_SAMP(k) FILTER (WHERE k = 99) FROM names
SELECT k, EARLIEST(n), LATEST(s, 1024), LATEST(x) FILTER (WHERE b) FROM events GROUP BY k -- SELECT k, arg_min(n, (__time, n)), arg_max(s, (__time, s)), arg_max(x, (__time, x)) FILTER (WHERE b) FROM events GROUP BY k
SELECT u, EARLIEST_BY(s, MILLIS_TO_TIMESTAMP(id)), LATEST_BY(id, MILLIS_TO_TIMESTAMP(n)) FROM events GROUP BY u -- SELECT u, arg_min(s, id), arg_max(id, (n, id)) FILTER (WHERE n IS NOT NULL) FROM events GROUP BY u
SELECT LATEST(rate), EARLIEST(name) FILTER (WHERE k > 99) FROM names -- SELECT arg_max(rate, __time), NULL FROM names
SELECT k, STRING_AGG(DISTINCT u, '|'), STRING_AGG(s, ', ', 1024) FILTER (WHERE id < 30) FROM events GROUP BY k -- SELECT k, STRING_AGG(DISTINCT u, '|' ORDER BY u), STRING_AGG(s, ', ' ORDER BY s) FILTER (WHERE id < 30) FROM events GROUP BY k
SELECT k, STRING_AGG(s, ',' ORDER BY id DESC), STRING_AGG(DISTINCT s, '' ORDER BY s DESC) FROM events WHERE id < 300 GROUP BY k
SELECT STRING_AGG(name, ',' ORDER BY rate), LISTAGG(k, '-') WITHIN GROUP (ORDER BY name NULLS LAST) FROM names -- SELECT STRING_AGG(name, ',' ORDER BY rate), STRING_AGG(k::VARCHAR, '-' ORDER BY name NULLS LAST) FROM names
-- Decimals
SELECT rate + 0.005, rate * 1.15, rate - k, -rate, rate % 0.5, ABS(rate), FLOOR(rate), CEIL(rate), ROUND(rate, 1), CAST(rate AS DECIMAL(5,2)), CAST(rate AS VARCHAR), rate / 3 FROM names
SELECT rate, COUNT(*), SUM(rate * rate), GREATEST(rate, 1), CASE WHEN rate > 1.15 THEN rate ELSE 0.123456 END FROM names GROUP BY rate
SELECT k, SUM(CAST(x AS DECIMAL(9,1))), CAST(AVG(CAST(n AS DECIMAL(9,2))) AS DECIMAL(9,3)) FROM events GROUP BY k
