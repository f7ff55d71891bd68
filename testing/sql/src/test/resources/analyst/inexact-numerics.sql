-- Unconstrained numerics that pass through other operators unboxed. The casts to text compare every digit and the scale.
CREATE TABLE charges (id integer, account integer, amount numeric(12,2), fee numeric(10,4), seconds integer, huge numeric(38,0));
INSERT INTO charges SELECT i, i % 7, (i * 7919 % 20011 - 3000) / 7.0, CASE WHEN i % 5 > 0 THEN 0.01 + i * 31 % 977 / 13.0 END, 1 + i * 13 % 4000, CASE WHEN i % 1000 = 0 THEN 9e37 ELSE i END FROM generate_series(1, 3000) i;
INSERT INTO charges SELECT id + 3000, account, amount * 3, fee, seconds, 2e19 FROM charges;
SELECT account, sum(amount / fee)::text, avg(amount / (seconds / 60.0))::text, sum(-(fee / seconds))::text, avg(abs(amount / fee))::text FROM charges GROUP BY 1;
SELECT sum(huge / fee)::text, avg(huge / 7.0 * amount)::text, sum((amount / fee) * (fee / seconds))::text, sum(huge + fee / 3)::text FROM charges;
SELECT account, sum(CASE WHEN amount > 100 THEN fee / amount ELSE 0 END)::text, sum(coalesce(amount / fee, 1.5))::text FROM charges GROUP BY 1;
SELECT id, floor(amount / fee)::text, ceil(amount / fee)::text, trunc(amount / fee, 3)::text, round(amount / fee * 100, id % 25 - 2)::text FROM charges WHERE id % 9 = 0;
SELECT id, (amount / fee)::integer, (amount / fee)::numeric(30,20)::text, (amount / fee)::numeric(9,2)::text, (huge / fee)::float8::text FROM charges WHERE id % 8 = 0;
SELECT sum(sqrt(fee))::text, sum(ln(fee))::text, sum(log(fee))::text, sum(power(fee, 0.5))::text, sum(exp(-seconds / 900.0))::text FROM charges;
SELECT count(*) FILTER (WHERE amount / fee > 2.5), count(*) FILTER (WHERE amount / fee * fee = amount), count(*) FILTER (WHERE fee / 1e9 < huge) FROM charges;
SELECT round(amount / fee, 0)::text, count(*) FROM charges GROUP BY round(amount / fee, 0);
SELECT count(*), sum(b.id) FROM charges a JOIN charges b ON a.amount / a.fee = b.amount / 3 / b.fee;
SELECT sum((amount - mean) / deviation)::text FROM (SELECT amount, avg(amount) OVER w AS mean, stddev(amount) OVER w AS deviation FROM charges WINDOW w AS (PARTITION BY account)) s;
SELECT id, rank() OVER (ORDER BY amount / fee) AS ratio_rank FROM charges ORDER BY fee / seconds, id;
SELECT floor(seconds / 60.0)::text, stddev(amount)::text, count(*) FILTER (WHERE amount / fee >= amount / seconds OR seconds / 8.0 = 12.5 OR huge / fee < 3) FROM charges GROUP BY floor(seconds / 60.0);
DROP TABLE charges;
