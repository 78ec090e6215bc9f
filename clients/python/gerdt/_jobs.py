"""Jobs as Python objects. They become CSV, so one parser validates them and job files alike."""

import csv
import io
import os
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, fields
from decimal import Decimal
from pathlib import Path
from typing import TypedDict, cast

from gerdt.errors import InvalidInputError

FilePath = str | os.PathLike[str]
# Far outside the range of an amount. It bounds the length of a decimal's fixed-point form.
MAX_EXPONENT = 100
PROGRAM_OPTIONS = (
    "data",
    "data_directory",
    "step_limit",
    "output_files",
    "environment",
    "payout_routine",
)


@dataclass(frozen=True, slots=True, kw_only=True)
class WorkloadJob:
    """A job of a built-in workload. `None` selects the default of the CSV column."""

    job_id: str
    beneficiary: str
    limit: Decimal | int
    steps: int | None = None
    seed: int | None = None
    kernel: str | None = None
    result_bytes: int | None = None
    priority: int | None = None
    payer: str | None = None
    policy_id: str | None = None
    period: str | None = None
    aggregate_limit: Decimal | int | None = None


@dataclass(frozen=True, slots=True, kw_only=True)
class ProgramJob:
    """A job of the batch's own program. `None` selects the default of the CSV column."""

    job_id: str
    beneficiary: str
    limit: Decimal | int
    step_limit: int
    input: bytes = b""
    expected_steps: int | None = None
    memory_bytes: int | None = None
    priority: int | None = None
    payer: str | None = None
    arguments: Sequence[str] = ()
    policy_id: str | None = None
    period: str | None = None
    aggregate_limit: Decimal | int | None = None


Jobs = FilePath | Iterable[WorkloadJob] | Iterable[ProgramJob]


class SubmitOptions(TypedDict, total=False):
    """The keyword arguments of `Client.submit_batch` and `Client.plan_batch`."""

    program: bytes | None
    data: bytes | None
    data_directory: FilePath | None
    no_data: bool
    no_verifier: bool
    allow_failures: bool
    allow_late_close: bool
    allow_zeroed_ids: bool
    allow_unusual_ids: bool
    allow_shared_policies: bool
    columns: Mapping[str, str | Sequence[str]] | None
    ignore_columns: Sequence[str]
    step_limit: int | None
    priority: int
    expect_job_count: int | None
    expect_total_limit: Decimal | int | None
    no_control_totals: bool
    rate: int | None
    event: str | None
    retry_of: str | None
    corrects: str | None
    data_sha256: str | None
    no_data_digest: bool
    default_payout: Decimal | int | None
    handles_nans: bool
    optional_paths: Sequence[str]
    read_to_end: Sequence[str]
    output_files: Sequence[str]
    environment: Mapping[str, str] | None
    payout_routine: bytes | None


@dataclass(frozen=True)
class JobTable:
    """The input of the native parser. `file_name` is `None` if `content` is generated."""

    content: bytes
    file_name: str | None
    program: bytes | None = None
    data: bytes | None = None
    data_directory: FilePath | None = None
    no_data: bool = False
    no_verifier: bool = False
    allow_failures: bool = False
    allow_late_close: bool = False
    allow_zeroed_ids: bool = False
    allow_unusual_ids: bool = False
    allow_shared_policies: bool = False
    columns: Mapping[str, str | Sequence[str]] | None = None
    ignore_columns: Sequence[str] = ()
    step_limit: int | None = None
    priority: int = 0
    expect_job_count: int | None = None
    expect_total_limit: Decimal | int | None = None
    no_control_totals: bool = False
    rate: int | None = None
    event: str | None = None
    retry_of: str | None = None
    corrects: str | None = None
    data_sha256: str | None = None
    no_data_digest: bool = False
    default_payout: Decimal | int | None = None
    handles_nans: bool = False
    optional_paths: Sequence[str] = ()
    read_to_end: Sequence[str] = ()
    output_files: Sequence[str] = ()
    environment: Mapping[str, str] | None = None
    payout_routine: bytes | None = None

    def __post_init__(self) -> None:
        for name in ["program", "data", "payout_routine"]:
            if isinstance(getattr(self, name), str | os.PathLike):
                raise TypeError(f"{name} is a path or text, expected the file's bytes")
        for name in ["ignore_columns", "optional_paths", "read_to_end", "output_files"]:
            if isinstance(getattr(self, name), str):
                raise TypeError(f"{name} is a str, expected a sequence of str")
        for name in ["rate", "step_limit", "expect_job_count"]:
            value = getattr(self, name)
            if isinstance(value, int) and not 0 <= value < 1 << 64:
                raise InvalidInputError(f"{name}: {value} is out of range")
        if isinstance(self.priority, int) and not 0 <= self.priority <= 9:
            raise InvalidInputError(f"priority is {self.priority}, expected 0 to 9")

    @property
    def environment_items(self) -> list[tuple[str, str]]:
        return list((self.environment or {}).items())

    @property
    def default_payout_text(self) -> str | None:
        payout = self.default_payout
        return None if payout is None else format_amount("default_payout", payout)

    @property
    def column_mappings(self) -> list[tuple[str, str]]:
        return [
            (name, heading)
            for name, headings in (self.columns or {}).items()
            for heading in ([headings] if isinstance(headings, str) else headings)
        ]

    @property
    def expect_total_text(self) -> str | None:
        total = self.expect_total_limit
        return None if total is None else format_amount("expect_total_limit", total)


def format_amount(name: str, amount: object) -> str:
    if isinstance(amount, bool) or not isinstance(amount, Decimal | int):
        raise TypeError(f"{name} is a {type(amount).__name__}, expected Decimal or int")
    if isinstance(amount, int):
        return f"{amount:d}"
    if abs(amount.adjusted()) > MAX_EXPONENT:
        raise InvalidInputError(f"{name}: {amount} is out of range")
    # The parser would reject "1.500" as a possible digit group.
    units, _, fraction = f"{amount:f}".partition(".")
    return f"{units}.{fraction:0<4}"


def validate_event(event: str | None, retry_of: str | None, corrects: str | None) -> None:
    if event is not None and retry_of is not None:
        raise InvalidInputError("retry_of excludes event")
    if corrects is not None and (event, retry_of) != (None, None):
        raise InvalidInputError("corrects excludes event and retry_of")


def create_table(jobs: Jobs, options: SubmitOptions) -> JobTable:
    program, data = options.get("program"), options.get("data")
    validate_event(options.get("event"), options.get("retry_of"), options.get("corrects"))
    for name in PROGRAM_OPTIONS:
        if options.get(name) not in (None, (), [], {}) and program is None:
            raise InvalidInputError(f"{name} requires program")
    if data is not None and options.get("data_directory") is not None:
        raise InvalidInputError("data_directory excludes data")
    if data is None and options.get("data_sha256") is not None:
        raise InvalidInputError("data_sha256 requires data")
    if data is not None and options.get("no_data"):
        raise InvalidInputError("no_data excludes data")
    if isinstance(jobs, str | os.PathLike):
        return JobTable(Path(jobs).read_bytes(), repr(os.fspath(jobs)), **options)
    job_class = WorkloadJob if program is None else ProgramJob
    names = [field.name for field in fields(job_class)]
    output = io.StringIO()
    writer = csv.writer(output)
    writer.writerow(names)
    for index, job in enumerate(jobs):
        if not isinstance(job, job_class):
            condition = "without" if program is None else "with"
            raise TypeError(
                f"jobs[{index}] is a {type(job).__name__}; "
                f"{condition} program, expected {job_class.__name__}"
            )
        cells = [format_cell(index, name, getattr(job, name)) for name in names]
        # The parser skips an empty row.
        if not any(cells):
            raise InvalidInputError(f"jobs[{index}].job_id: a value is required")
        writer.writerow(cells)
    return JobTable(output.getvalue().encode(errors="surrogatepass"), None, **options)


def format_cell(index: int, name: str, value: object) -> str:
    """Return text that the parser reads as exactly `value`, or else rejects."""
    match name, value:
        case _, None:
            return ""
        case "job_id" | "beneficiary" | "kernel" | "payer" | "policy_id" | "period", str(text):
            # The parser would strip it, and the job could not be found by the caller's id.
            if text != text.strip():
                raise InvalidInputError(f"jobs[{index}].{name}: {text!r} has outer whitespace")
            return text
        case "job_id" | "beneficiary" | "kernel" | "payer" | "policy_id" | "period", _:
            expected = "str"
        case "input", bytes(content):
            return f"hex:{content.hex()}"
        case "input", _:
            expected = "bytes"
        case "arguments", [*words] if all(isinstance(word, str) for word in words):
            # `str(word)` would give an enum's member as `Peril.FLOOD`.
            texts = cast(list[str], words)
            return " ".join("'" + text.replace("'", "'\"'\"'") + "'" for text in texts)
        case "arguments", _:
            expected = "a sequence of str"
        case "limit" | "aggregate_limit", _:
            return format_amount(f"jobs[{index}].{name}", value)
        case _, int(number) if not isinstance(number, bool):
            return f"{number:d}"
        case _:
            expected = "int"
    raise TypeError(f"jobs[{index}].{name} is a {type(value).__name__}, expected {expected}")
