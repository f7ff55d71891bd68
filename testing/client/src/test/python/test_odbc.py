"""Tests psqlODBC against the worker that the environment variables of libpq name."""

import os
import unittest

import pyodbc


class OdbcTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        connection = pyodbc.connect(
            driver="{PostgreSQL Unicode}",
            server=os.environ["PGHOST"],
            port=os.environ["PGPORT"],
            uid=os.environ["PGUSER"],
            pwd=os.environ["PGPASSWORD"],
            database=os.environ["PGDATABASE"],
            autocommit=True,
        )
        cls.addClassCleanup(connection.close)
        cls.cursor = connection.cursor()
        cls.cursor.execute(
            "CREATE TABLE stops (gone int, city text, day date, id int, PRIMARY KEY (id, day))"
        )
        cls.cursor.execute("ALTER TABLE stops DROP COLUMN gone")
        cls.cursor.execute("CREATE INDEX stops_city ON stops (city)")
        cls.schema_name = cls.cursor.execute("SELECT current_schema()").fetchval()

    def test_lists_the_primary_key(self) -> None:
        rows = self.cursor.primaryKeys("stops", schema=self.schema_name).fetchall()
        self.assertEqual([(row.column_name, row.key_seq) for row in rows], [("id", 1), ("day", 2)])

    def test_lists_the_columns_of_each_index(self) -> None:
        self.cursor.execute(
            "CREATE ROLLUP stops_count AS SELECT day, count(*) FROM stops GROUP BY day"
        )
        rows = self.cursor.statistics("stops", schema=self.schema_name).fetchall()
        self.assertCountEqual(
            [
                (row.index_name, row.ordinal_position, row.column_name)
                for row in rows
                if row.index_name != "stops_count"
            ],
            [("stops_pkey", 1, "id"), ("stops_pkey", 2, "day"), ("stops_city", 1, "city")],
        )

    def test_lists_only_the_columns_of_the_table(self) -> None:
        rows = self.cursor.columns("stops%", schema=self.schema_name).fetchall()
        self.assertEqual(
            [row.column_name for row in rows if row.table_name == "stops"], ["city", "day", "id"]
        )


if __name__ == "__main__":
    unittest.main()
