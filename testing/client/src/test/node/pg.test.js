// Tests node-postgres against the worker that libpq's environment variables name.
import assert from "node:assert/strict";
import { test } from "node:test";
import pg from "pg";
import Cursor from "pg-cursor";

async function openClient(context, options = {}) {
  const client = new pg.Client(options);
  await client.connect();
  context.after(() => client.end());
  return client;
}

test("infers the types of parameters", async (context) => {
  const client = await openClient(context);
  const loadedAt = new Date("2026-01-02T03:04:05.678Z");
  await client.query(
    "CREATE TABLE loads (id int, weight numeric(8,2), loaded_at timestamptz, is_late bool, tags text[])",
  );
  const insert = await client.query("INSERT INTO loads VALUES ($1, $2, $3, $4, $5)", [
    1,
    2.5,
    loadedAt,
    true,
    ["a,b", null],
  ]);
  const select = await client.query({
    name: "find",
    text: "SELECT * FROM loads WHERE id = ANY ($1) LIMIT $2",
    values: [[1, 2], 5],
  });

  assert.equal(insert.rowCount, 1);
  assert.deepEqual(select.rows, [{ id: 1, weight: "2.50", loaded_at: loadedAt, is_late: true, tags: ["a,b", null] }]);
});

test("reads a cursor in parts and closes it early", async (context) => {
  const client = await openClient(context);
  const cursor = client.query(new Cursor("SELECT n FROM generate_series(1, $1) n ORDER BY n", [10000]));

  assert.deepEqual(await cursor.read(2), [{ n: 1 }, { n: 2 }]);
  assert.deepEqual(await cursor.read(1), [{ n: 3 }]);
  await cursor.close();
  assert.deepEqual((await client.query("SELECT 1 AS n")).rows, [{ n: 1 }]);
});

test("reports errors with their code and position", async (context) => {
  const client = await openClient(context, { statement_timeout: 1000 });

  await assert.rejects(client.query("SELECT * FROM absent WHERE n = $1", [1]), { code: "42P01", position: "15" });
  await assert.rejects(client.query("SELECT max(n % 7) FROM generate_series(1, 1000000000000) n"), { code: "57014" });
});
