"""Tables as common libraries write them give exactly their values, or are refused."""

import csv
import functools
import json
import os
import random
import subprocess
import uuid
from datetime import date, datetime, timedelta
from decimal import Decimal

import openpyxl
import pandas as pd
import pyarrow as pa
import pyarrow.parquet
import pytest
from conftest import BINARY, TIMEOUT_S

SEED = int(os.environ.get("GERDT_TABLE_SEED", "0"))
ROW_COUNT = 3
# Its result is its arguments and its input.
MODEL = r"""
#include <stdio.h>
int main(int count, char **arguments) {
    for (int index = 1; index < count; index++) puts(arguments[index]);
    for (int byte; (byte = getchar()) != EOF;) putchar(byte);
    fputs("100000000000", fopen("payout_minor_units", "w"));
}
"""
# The kinds of value that every writer but `spark-csv` must be able to deliver.
ORDINARY_KINDS = {
    "word": lambda source: f"POL-{source.randrange(10**6)}",
    "integer": lambda source: source.randrange(1, 10**15),
    "digits": lambda source: f"0{source.randrange(10**8)}",
    "uuid-text": lambda source: str(uuid.UUID(int=source.getrandbits(128), version=4)),
}
KINDS = ORDINARY_KINDS | {
    "long-integer": lambda source: source.randrange(10**15, 10**18),
    "whole-float": lambda source: float(source.randrange(10**7, 10**9)),
    "padded-decimal": lambda source: Decimal(source.randrange(10**6)).quantize(Decimal("1e-10")),
    "uuid": lambda source: uuid.UUID(int=source.getrandbits(128), version=4),
    "period": lambda source: pd.Period(str(source.randrange(1990, 2200)), "Y"),
    "duration": lambda source: timedelta(days=source.randrange(1, 1000)),
    "json": lambda source: json.dumps({"level": source.randrange(10**6)}),
    "record": lambda source: f"{source.randrange(1000):5}{source.randrange(1000):<5}",
}


def write_spark_csv(frame, path):
    def format_cell(text):
        return '"' + text.replace('"', '\\"') + '"' if set('",') & set(text) else text

    rows = [frame.columns, *frame.astype(str).to_numpy()]
    path.write_text("".join(",".join(map(format_cell, row)) + "\n" for row in rows))


def create_arrow_table(frame):
    return pa.Table.from_pandas(frame, preserve_index=False)


WRITERS = {
    "pandas-csv": lambda frame, path: frame.to_csv(path),
    "pandas-quoted-csv": lambda frame, path: frame.to_csv(path, quoting=csv.QUOTE_ALL),
    "pandas-decimal-comma": lambda frame, path: frame.to_csv(path, sep=";", decimal=","),
    "pandas-parquet": lambda frame, path: frame.to_parquet(path),
    "arrow-parquet": lambda frame, path: pyarrow.parquet.write_table(
        create_arrow_table(frame).replace_schema_metadata(), path
    ),
    "openpyxl": lambda frame, path: frame.to_excel(path, engine="openpyxl"),
    "xlsxwriter": lambda frame, path: frame.to_excel(path, engine="xlsxwriter"),
    "spark-csv": write_spark_csv,
}


def list_spellings(value):
    """Return the texts that state `value`. As ids, all of them have one key."""
    match value:
        case float() | Decimal():
            return [f"{value:.0f}", f"{value:.1f}"]
        case timedelta():
            return [f"{value.days} days"]
        case _:
            return [str(value)]


@pytest.fixture(scope="module")
def read_jobs(tmp_path_factory):
    """Return a function that gives each job's ids, limit and result, or else the refusal."""
    directory = tmp_path_factory.mktemp("model")
    (directory / "echo.c").write_text(MODEL)
    subprocess.run([BINARY, "cc", "echo.c", "-o", "echo.elf"], cwd=directory, check=True)

    def read_file(path, *options):
        command = [BINARY, "--json", "batch", "run-local", path, "--currency=EUR", *options]
        command += ["--program=echo.elf", "--step-limit=1e6"]
        result = subprocess.run(
            command, cwd=directory, capture_output=True, text=True, timeout=TIMEOUT_S
        )
        if result.returncode:
            assert "line " in result.stderr, result.stderr
            return result.stderr
        rows = json.loads(result.stdout)
        assert all(row["status"] == "final" for row in rows), rows
        names = ["job_id", "beneficiary", "payout", "result_root"]
        return [[row[name] for name in names] for row in rows]

    return read_file


def create_frame(**columns):
    ids = [f"j{index}" for index in range(ROW_COUNT)]
    defaults = {"job_id": ids, "beneficiary": "acme", "limit": 1234.5, "input": "x"}
    return pd.DataFrame(defaults | columns)


def write_table(directory, writer, frame):
    path = directory / "jobs.xlsx"
    WRITERS[writer](frame, path)
    return path


@pytest.mark.parametrize("column", ["job_id", "input", "arguments"])
@pytest.mark.parametrize("kind", KINDS)
def test_every_writer_gives_the_values_or_a_refusal(read_jobs, tmp_path, kind, column):
    source = random.Random(f"{SEED} {kind}")
    values = [KINDS[kind](source) for _ in range(ROW_COUNT)]
    if column != "input" and kind in ("json", "record"):
        values = [value.strip() if column == "job_id" else f"'{value}'" for value in values]

    @functools.cache
    def read_spelling(index):
        texts = [list_spellings(value)[index] for value in values]
        texts = [f"hex:{text.encode().hex()}" for text in texts] if column == "input" else texts
        frame = create_frame(**{column: texts})
        return read_jobs(write_table(tmp_path, "pandas-quoted-csv", frame))

    expected = [read_spelling(0), read_spelling(-1)]
    if kind == "padded-decimal" and column != "job_id":
        frame = create_frame(**{column: list(map(str, values))})
        expected.append(read_jobs(write_table(tmp_path, "pandas-csv", frame)))
    assert all(isinstance(jobs, list) for jobs in expected), expected
    failures = {}
    for writer in WRITERS:
        # A spreadsheet has no such type, so these writers store a number of days.
        if kind == "duration" and writer in ("openpyxl", "xlsxwriter"):
            continue
        actual = read_jobs(write_table(tmp_path, writer, create_frame(**{column: values})))
        if actual not in expected and (isinstance(actual, list) or kind in ORDINARY_KINDS):
            failures[writer] = actual
    assert not failures, f"replay with GERDT_TABLE_SEED={SEED}: {values}"


@pytest.mark.parametrize("writer", WRITERS)
def test_an_ordinary_table_is_accepted(read_jobs, tmp_path, writer):
    frame = create_frame(limit=[0.1, 0.2, 250000.35], input=["3.2 50", "flood", "-7"])
    expected = read_jobs(write_table(tmp_path, "pandas-quoted-csv", frame))
    assert [row[2] for row in expected] == ["0.10", "0.20", "250000.35"]
    frame = frame.rename(columns={"job_id": "Job ID", "limit": "Limit (EUR)"})
    frame["Remarks"] = ['says "urgent"', "flooded in May", "Pound Lane, paid in EUR"]
    frame["Loss date"] = [date(2027, 1, day) for day in (1, 2, 3)]
    frame["Paid date"] = [datetime(2027, 1, day, 12) for day in (4, 5, 6)]
    frame["Policy year"] = pd.Period("2027", "Y")
    frame["Currency"] = "EUR"
    assert read_jobs(write_table(tmp_path, writer, frame)) == expected


def test_a_fixed_width_record_keeps_its_spaces_where_a_file_can_state_them(read_jobs, tmp_path):
    record = "   12 1200  "
    frame = create_frame(input=f"hex:{record.encode().hex()}")
    expected = read_jobs(write_table(tmp_path, "pandas-csv", frame))
    for writer in ["pandas-quoted-csv", "pandas-parquet", "openpyxl", "xlsxwriter"]:
        assert read_jobs(write_table(tmp_path, writer, create_frame(input=record))) == expected


@pytest.mark.parametrize(
    ("number_format", "accepted_columns"),
    [
        ("00000", ["limit"]),
        ('"POL-"0000', []),
        ("00\\-00", ["limit"]),
        ('0"-01"', ["limit"]),
        ('0.0 "m"', ["input"]),
        ("0000", ["beneficiary", "limit", "input"]),
        ("#,##0.00", ["beneficiary", "limit", "input"]),
        ('"EUR" #,##0.00', ["beneficiary", "limit", "input"]),
    ],
)
def test_a_number_format_hides_no_part_of_a_value(
    read_jobs, tmp_path, number_format, accepted_columns
):
    row, path = {"job_id": "j", "beneficiary": 1067, "limit": 1067, "input": 1067}, tmp_path / "a"
    results = {}
    for index, name in enumerate(row, 1):
        workbook = openpyxl.Workbook()
        workbook.active.append(list(row))
        workbook.active.append(list(row.values()))
        workbook.active.cell(2, index).number_format = number_format
        workbook.save(path)
        results[name] = read_jobs(path)
    expected = results.pop("job_id")
    assert [name for name, jobs in results.items() if jobs == expected] == accepted_columns
    assert all(jobs == expected or "format" in jobs for jobs in results.values())


def test_the_fields_of_a_struct_are_columns(read_jobs, tmp_path):
    def read_terms(terms, *options):
        frame = create_frame(terms=[terms] * ROW_COUNT)
        return read_jobs(write_table(tmp_path, "arrow-parquet", frame), *options)

    expected = read_jobs(write_table(tmp_path, "pandas-csv", create_frame()))
    assert read_terms({"currency": "EUR", "site": {"name": "Rhine"}}) == expected
    assert "(terms.currency)" in read_terms({"currency": "USD"}, "--ignore-column=*")
    assert "terms.deductible" in read_terms({"deductible": 5})
    assert read_terms({"deductible": 5}, "--ignore-column=terms") == expected
    years = pa.StructArray.from_arrays([pa.array(pd.period_range("2027", periods=3))], ["year"])
    table = create_arrow_table(create_frame()).append_column("terms", years)
    pyarrow.parquet.write_table(table, tmp_path / "nested")
    assert "Arrow type" in read_jobs(tmp_path / "nested", "--column=arguments=terms.year")


def test_a_range_index_is_refused_only_as_a_column_that_is_read(read_jobs, tmp_path):
    ids = range(7, 7 + ROW_COUNT)
    frame, path = create_frame(job_id=ids), tmp_path / "indexed.parquet"
    expected = read_jobs(write_table(tmp_path, "pandas-csv", frame))
    assert [job[0] for job in expected] == [str(job_id) for job_id in ids]
    for name in ["row", "job_id"]:
        frame.set_index(pd.RangeIndex.from_range(ids, name=name)).to_parquet(path)
        assert read_jobs(path) == expected
    for name in ["payer", "job_id"]:
        index = pd.RangeIndex.from_range(ids, name=name)
        indexed = frame.drop(columns=name, errors="ignore").set_index(index)
        indexed.to_parquet(path)
        assert "index=True" in read_jobs(path)
        indexed.to_parquet(path, index=True)
        assert read_jobs(path) == expected
