"""Tests psycopg 3 against the worker that libpq's environment variables name."""

import datetime
import decimal
import struct
import threading
import unittest
import uuid

import psycopg

LONG_QUERY = "SELECT count(*) FROM generate_series(1, 1000000000000) n WHERE n % 7 = 3"
VALUES = (
    True,
    -7,
    2**62,
    0.1,
    decimal.Decimal("-12345678901234567890.000100"),
    "zürich",
    b"\x00\xff",
    datetime.date(1969, 12, 31),
    datetime.time(23, 59, 59, 1),
    datetime.datetime(2026, 1, 2, 3, 4, 5, 6),
    datetime.datetime(2026, 1, 2, 3, 4, 5, tzinfo=datetime.timezone.utc),
    datetime.timedelta(days=-3, seconds=5),
    uuid.UUID(int=1),
    [1, None, 3],
    None,
)


class PsycopgTest(unittest.TestCase):
    def setUp(self):
        self.connection = psycopg.connect()
        self.addCleanup(self.connection.close)

    def fetch_rows(self, sql, parameters=None):
        return self.connection.execute(sql, parameters).fetchall()

    def test_values_survive_a_round_trip_in_both_formats(self):
        for placeholder, is_binary in (("%t", False), ("%b", True)):
            sql = "SELECT " + ", ".join([placeholder] * len(VALUES))
            row = self.connection.execute(sql, VALUES, binary=is_binary).fetchone()
            self.assertEqual(row, VALUES)

    def test_catalog_vector_has_its_type_in_both_formats(self):
        self.connection.execute("CREATE TABLE keyed (a int, b int, PRIMARY KEY (b, a))")
        sql = "SELECT indkey FROM pg_index WHERE indrelid = 'keyed'::regclass"
        header = struct.pack(">5i", 1, 0, 21, 2, 0)
        for is_binary, expected_bytes in (
            (False, b"2 1"),
            (True, header + struct.pack(">ihih", 2, 2, 2, 1)),
        ):
            result = self.connection.execute(sql, binary=is_binary).pgresult
            self.assertEqual((result.ftype(0), result.get_value(0, 0)), (22, expected_bytes))

    def test_pipelined_inserts_become_one_file(self):
        self.connection.execute("CREATE TABLE pipelined (n int, note text)")
        rows = [(n, str(n)) for n in range(2000)]
        self.connection.cursor().executemany("INSERT INTO pipelined VALUES (%s, %s)", rows)
        self.connection.commit()
        self.assertEqual(self.fetch_rows("SELECT * FROM pipelined ORDER BY n"), rows)
        self.assertEqual(
            self.fetch_rows("SELECT row_count FROM system.files WHERE table_name = 'pipelined'"),
            [(2000,)],
        )

    def test_nested_transaction_rolls_back_alone(self):
        self.connection.execute("CREATE TABLE nested (n int)")
        with self.assertRaises(psycopg.errors.DivisionByZero):
            with self.connection.transaction():
                self.connection.execute("INSERT INTO nested VALUES (%s)", [1], prepare=True)
                self.connection.execute("SELECT 1 / 0")
        self.connection.execute("INSERT INTO nested VALUES (%s)", [2], prepare=True)
        self.assertEqual(self.fetch_rows("SELECT * FROM nested"), [(2,)])
        self.connection.rollback()
        self.assertEqual(self.fetch_rows("SELECT to_regclass('nested')"), [(None,)])

    def test_named_cursor_takes_parameters(self):
        with self.connection.cursor("numbers") as cursor:
            cursor.execute("SELECT n FROM generate_series(1, %s) n ORDER BY n", [250])
            self.assertEqual(cursor.description[0].name, "n")
            self.assertEqual([n for (n,) in cursor], list(range(1, 251)))

    def test_copy_in_binary_and_out_in_text(self):
        rows = [(1, "a\tb", decimal.Decimal("1.50")), (2, None, decimal.Decimal("-0.01"))]
        types = ["int4", "text", "numeric"]
        cursor = self.connection.execute("CREATE TABLE copied (n int, note text, x numeric(8,2))")
        with cursor.copy("COPY copied FROM STDIN (FORMAT BINARY)") as copy:
            copy.set_types(types)
            for row in rows:
                copy.write_row(row)
        with cursor.copy("COPY (SELECT * FROM copied ORDER BY n) TO STDOUT") as copy:
            copy.set_types(types)
            self.assertEqual(list(copy.rows()), rows)

    def test_time_zone_is_reported_and_applied(self):
        self.connection.execute("SET TIME ZONE 'america/new_york'")
        self.assertEqual(str(self.connection.info.timezone), "America/New_York")
        self.assertEqual(
            self.fetch_rows("SELECT TIMESTAMPTZ '2026-07-01 02:00+00'::date"),
            [(datetime.date(2026, 6, 30),)],
        )

    def test_cancel_leaves_the_connection_usable(self):
        self.connection.autocommit = True
        is_finished = threading.Event()

        def cancel_repeatedly():
            while not is_finished.wait(0.1):
                self.connection.cancel()

        thread = threading.Thread(target=cancel_repeatedly)
        thread.start()
        try:
            self.assertRaises(psycopg.errors.QueryCanceled, self.fetch_rows, LONG_QUERY)
        finally:
            is_finished.set()
            thread.join()
        self.assertEqual(self.fetch_rows("SELECT 1"), [(1,)])


if __name__ == "__main__":
    unittest.main()
