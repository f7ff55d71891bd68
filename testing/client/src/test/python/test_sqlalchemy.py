"""Tests SQLAlchemy and pandas against the worker that libpq's environment variables name."""

import os
import unittest

import pandas
import sqlalchemy

DRIVER = os.environ.get("SQLALCHEMY_DRIVER", "psycopg2")


class SqlAlchemyTest(unittest.TestCase):
    def setUp(self):
        self.engine = sqlalchemy.create_engine(f"postgresql+{DRIVER}://")
        self.addCleanup(self.engine.dispose)

    def test_data_frame_survives_a_round_trip(self):
        frame = pandas.DataFrame(
            {
                "Weight": [1.5, None, -3.0],
                "region": ["north", "süd", None],
                "is_late": [True, False, True],
                "loaded_at": pandas.to_datetime(["2026-01-01 10:00"] * 3, utc=True),
            }
        )
        frame.head(1).to_sql("frames", self.engine)
        frame.head(1).to_sql("frames", self.engine, if_exists="replace")
        frame.tail(2).to_sql("frames", self.engine, if_exists="append", method="multi")

        for source in ("frames", "SELECT * FROM frames"):
            result = pandas.read_sql(source, self.engine, index_col="index")
            result = result.sort_index().rename_axis(None)
            pandas.testing.assert_frame_equal(result, frame, check_dtype=False)

    def test_reflects_tables_and_views(self):
        with self.engine.begin() as connection:
            connection.exec_driver_sql(
                "CREATE TABLE lanes (id bigint NOT NULL, cost numeric(9,2), stops varchar(8)[]);"
                "CREATE VIEW cheap_lanes AS SELECT id FROM lanes WHERE cost < 10"
            )
        inspector = sqlalchemy.inspect(self.engine)
        metadata = sqlalchemy.MetaData()
        metadata.reflect(self.engine, views=True)
        lanes = metadata.tables["lanes"]

        self.assertIn("public", inspector.get_schema_names())
        self.assertEqual(inspector.get_view_names(), ["cheap_lanes"])
        self.assertIn("cost < 10", inspector.get_view_definition("cheap_lanes"))
        self.assertEqual(
            [column.type.compile(self.engine.dialect) for column in lanes.columns],
            ["BIGINT", "NUMERIC(9, 2)", "VARCHAR(8)[]"],
        )
        self.assertEqual([column.nullable for column in lanes.columns], [False, True, True])
        self.assertEqual((len(lanes.primary_key), len(lanes.indexes)), (0, 0))

    def test_reflects_keys_and_indexes(self):
        with self.engine.begin() as connection:
            connection.exec_driver_sql(
                "CREATE TABLE stops (lane int, number int, code text, PRIMARY KEY (number, lane));"
                "CREATE INDEX by_code ON stops (code)"
            )
        stops = sqlalchemy.Table("stops", sqlalchemy.MetaData(), autoload_with=self.engine)
        self.assertEqual(stops.primary_key.columns.keys(), ["number", "lane"])
        self.assertEqual([index.columns.keys() for index in stops.indexes], [["code"]])


if __name__ == "__main__":
    unittest.main()
