"""Submission, reports and results, compared with the command and with local execution."""

import dataclasses
import decimal
import enum
from decimal import Decimal

import pytest
from conftest import REPOSITORY, TIMEOUT_S, Devnet, create_job

from gerdt import Client, ProgramJob, WorkloadJob, errors
from gerdt._jobs import create_table


def test_batch_equals_local_execution_and_the_commands_output(client, devnet, tmp_path):
    jobs = [create_job(job_id=f'é,"{seed}"', seed=seed, result_bytes=5000) for seed in range(3)]
    jobs_path = tmp_path / "jobs.csv"
    lines = [f'"é,""{seed}""";policy;250.000,01;2000000;{seed};5000\n' for seed in range(3)]
    jobs_path.write_text("job_id;beneficiary;limit;steps;seed;result_bytes\n" + "".join(lines))

    submitted = client.submit_batch("night", iter(jobs))
    assert (submitted.job_count, submitted.total_limit) == (3, Decimal("750000.03"))
    assert client.submit_batch("night", jobs_path).number == submitted.number
    with pytest.raises(errors.RefusedError, match="different jobs"):
        client.submit_batch("night", jobs[:2])
    with pytest.raises(errors.RefusedError, match="different verifiers"):
        client.submit_batch("night", jobs, no_verifier=True)

    settled = client.wait_for_batch("night", timeout_s=TIMEOUT_S, include_results=True)
    rows = client.fetch_report("night")
    payments = client.fetch_payments("night")
    assert settled.height <= rows.height <= payments.height <= client.get_height()
    assert settled.total_payout == sum(row.payout for row in rows) > 0
    for row, local in zip(rows, devnet.run_command("batch", "run-local", jobs_path), strict=True):
        assert 0 < row.final_height <= settled.height
        local.update(payout=Decimal(local["payout"]), verified=True, final_height=row.final_height)
        assert dataclasses.asdict(row) == local | {"executions": 2}

    devnet.run_command("result", "get", "night", jobs[1].job_id, "--output", tmp_path / "result")
    assert client.fetch_result("night", jobs[1].job_id) == (tmp_path / "result").read_bytes() != b""
    with pytest.raises(errors.NotFoundError, match="no job"):
        client.fetch_result("night", "absent")


def test_program_reads_its_input_and_data(client):
    program = (REPOSITORY / "guests/elf/flood.elf").read_bytes()
    job = ProgramJob(
        job_id="high", beneficiary="policy", limit=5000, step_limit=10**8, input=b"9000\n1234 10"
    )
    jobs = [
        job,
        # Without the data's elevation of 655 m, this level would pay in full.
        dataclasses.replace(job, job_id="low", input=b"90 1234 10"),
        dataclasses.replace(job, job_id="truncated", step_limit=10),
    ]
    client.submit_batch("flood", jobs, program=program, data=b"\xff\xff")
    client.wait_for_batch("flood", timeout_s=TIMEOUT_S)
    outcomes = [(row.status, row.payout) for row in client.fetch_report("flood")]
    assert outcomes == [("final", 1234), ("final", 0), ("failed", 0)]


def test_job_has_arguments_a_directory_outputs_and_a_routine(client):
    program = (REPOSITORY / "guests/elf/flood.elf").read_bytes()
    job = ProgramJob(
        job_id="a",
        beneficiary="policy",
        limit=5000,
        step_limit=10**9,
        input=b"9000 1234 10",
        arguments=["it's", "", "nan", "3,75", "$a > b"],
    )
    options = {
        "program": program,
        "payout_routine": program,
        "data_directory": REPOSITORY / "guests/examples/river",
        "environment": {"TZ": "UTC"},
        "output_files": ["*.asc"],
    }
    with pytest.raises(errors.InvalidInputError, match="no file named"):
        client.submit_batch("command", [job], no_data=True, **options)
    client.submit_batch("command", [job], no_data=True, optional_paths=["*.asc"], **options)
    client.wait_for_batch("command", timeout_s=TIMEOUT_S, include_results=True)
    assert [(row.status, row.payout) for row in client.fetch_report("command")] == [("final", 1234)]
    assert client.fetch_result("command", "a") == bytes(1024)


def test_an_enum_member_is_an_argument_by_its_value():
    class Peril(str, enum.Enum):  # noqa: UP042
        FLOOD = "flood"

    def create_content(argument):
        job = ProgramJob(job_id="a", beneficiary="b", limit=1, step_limit=1, arguments=[argument])
        return create_table([job], {"program": b"model"}).content

    assert create_content(Peril.FLOOD) == create_content("flood")


def test_a_recorded_batch_accepts_its_file_without_the_options_that_admitted_it(client, tmp_path):
    path = tmp_path / "jobs.csv"
    path.write_text("job_id,beneficiary,limit,steps\n'00123,policy,1,1000\n")
    with pytest.raises(errors.InvalidInputError, match="allow_unusual_ids"):
        client.submit_batch("unusual", path)
    batch = client.submit_batch("unusual", path, allow_unusual_ids=True)
    assert client.submit_batch("unusual", path).number == batch.number
    client.submit_batch("unusual-retry", path, retry_of="unusual")


def test_forgotten_data_and_rounded_ids_are_refused(client):
    program = (REPOSITORY / "guests/elf/terrain.elf").read_bytes()
    job = ProgramJob(job_id="a", beneficiary="policy", limit=5, step_limit=10**6, input=b"9 10")
    with pytest.raises(errors.InvalidInputError, match="uses a data file"):
        client.submit_batch("forgotten", [job], program=program)
    with pytest.raises(errors.InvalidInputError, match=r"jobs\[0\]\.beneficiary.*rounded"):
        client.submit_batch("forgotten", [create_job(beneficiary="1.23457E+11")])
    assert client.submit_batch("forgotten", [job], program=program, no_data=True).job_count == 1


def test_plan_follows_the_rate_and_submits_nothing(client):
    jobs = [create_job(steps=10**9)]
    fast, slow = (client.plan_batch("planned", jobs, rate=rate) for rate in [10**9, 10**6])
    assert (fast.work_s, slow.work_s, slow.total_limit) == (1, 1000, jobs[0].limit)
    assert slow.total_fees > fast.total_fees
    assert slow.duration_s > 1000 > fast.duration_s
    with pytest.raises(errors.NotFoundError, match="no batch"):
        client.fetch_report("planned")


def test_batch_that_cannot_close_within_a_day_needs_a_confirmation(client):
    jobs = [create_job(steps=10**12)]
    with pytest.raises(errors.RefusedError, match=r"final for 1\.2 days.*allow_late_close"):
        client.submit_batch("late", jobs, rate=10**7)
    with pytest.raises(errors.NotFoundError, match="no batch"):
        client.fetch_report("late")
    client.submit_batch("late", jobs, rate=10**7, allow_late_close=True)
    assert client.abort_batch("late").aborted_count == 1


def test_aborted_batch_is_listed_and_pays_nothing(client):
    client.submit_batch("wrong", [create_job(steps=10**13)], rate=10**9)
    assert client.abort_batch("wrong").aborted_count == 1
    assert client.wait_for_batch("wrong", timeout_s=TIMEOUT_S).aborted_count == 1
    assert client.fetch_payments("wrong")[0].state == "aborted"
    with pytest.raises(errors.RefusedError, match="aborted"):
        client.fetch_result("wrong", "job")
    row = client.list_batches()[-1]
    assert (row.batch_id, row.state, row.escrow) == ("wrong", "aborted", 0)


def test_amounts_are_exact_in_any_decimal_context(client):
    limits = [Decimal("1.500"), Decimal("1.23457E+5"), Decimal("0.07"), 1000]
    jobs = [create_job(job_id=str(limit), limit=limit) for limit in limits]
    with decimal.localcontext(prec=2):
        batch = client.submit_batch("amounts", jobs, allow_unusual_ids=True)
        assert str(batch.total_limit) == "124458.57"
    with pytest.raises(errors.RefusedError, match="but the balance is"):
        client.submit_batch("expensive", [create_job(limit=10**17)])


@pytest.mark.parametrize(
    ("name", "value", "error_class"),
    [
        *[
            ("limit", Decimal(text), errors.InvalidInputError)
            for text in ["1.234", "-1", "NaN", "Infinity", "1e30", "1e999999999999"]
        ],
        ("limit", None, errors.InvalidInputError),
        ("limit", 0.1, TypeError),
        ("limit", True, TypeError),
        ("limit", "1", TypeError),
        ("job_id", " padded", errors.InvalidInputError),
        ("job_id", "two\nlines", errors.InvalidInputError),
        ("job_id", "\ud800", errors.InvalidInputError),
        ("job_id", "first", errors.InvalidInputError),
        ("job_id", 7, TypeError),
        ("beneficiary", "=1+1", errors.InvalidInputError),
        ("kernel", "absent", errors.InvalidInputError),
        ("seed", 2**64, errors.InvalidInputError),
        ("steps", 0, errors.InvalidInputError),
    ],
)
def test_invalid_field_is_named_and_nothing_is_submitted(client, name, value, error_class):
    with pytest.raises(error_class, match=rf"jobs\[1\]\.{name}"):
        client.submit_batch("invalid", [create_job(job_id="first"), create_job(**{name: value})])
    with pytest.raises(errors.NotFoundError, match="no batch"):
        client.fetch_report("invalid")


def test_job_with_only_empty_fields_is_refused(client):
    empty_job = WorkloadJob(job_id="", beneficiary="", limit=None)
    with pytest.raises(errors.InvalidInputError, match=r"jobs\[1\]\.job_id"):
        client.submit_batch("invalid", [create_job(), empty_job])


def test_invalid_arguments_are_rejected(client, tmp_path):
    with pytest.raises(errors.InvalidInputError, match="0 jobs"):
        client.submit_batch("invalid", [])
    with pytest.raises(errors.InvalidInputError, match="program: "):
        client.submit_batch("invalid", [], program=b"text")
    with pytest.raises(errors.InvalidInputError, match="data requires program"):
        client.submit_batch("invalid", [create_job()], data=b"")
    with pytest.raises(TypeError, match="expected ProgramJob"):
        client.submit_batch("invalid", [create_job()], program=b"")
    with pytest.raises(TypeError, match="program is a path or text, expected the file's bytes"):
        client.submit_batch("invalid", [], program="model.elf")
    with pytest.raises(TypeError, match="output_files is a str, expected a sequence"):
        client.submit_batch("invalid", [], program=b"", output_files="depths.asc")
    with pytest.raises(errors.InvalidInputError, match="timeout_s is nan"):
        client.wait_for_batch("invalid", timeout_s=float("nan"))
    with pytest.raises(errors.ConfigError, match=r"absent\.toml"):
        Client(tmp_path / "absent.toml")


def test_relative_config_path_survives_a_change_of_directory(devnet, tmp_path, monkeypatch):
    monkeypatch.chdir(devnet.directory)
    client = Client("client.toml")
    monkeypatch.chdir(tmp_path)
    status = client.fetch_status()
    assert (status.has_quorum, status.validator_count, status.quorum_count) == (True, 4, 3)
    assert not list(tmp_path.iterdir())


def test_clients_of_different_currencies_share_a_process(client, tmp_path):
    network = Devnet(tmp_path)
    shape = ["--validators=1", "--executors=0", "--watchers=0", "--currency=KWD"]
    network.run_command("devnet", "up", "--dir", tmp_path, *shape)
    try:
        jobs = [create_job(limit=Decimal("1.234"))]
        batch = Client(network.config_path).submit_batch("dinars", jobs, no_verifier=True)
        assert batch.total_limit == Decimal("1.234")
        with pytest.raises(errors.InvalidInputError, match="at most 2 decimals"):
            client.submit_batch("euros", jobs)
    finally:
        network.run_command("devnet", "down", "--dir", tmp_path)


def test_declared_headings_and_control_totals_are_checked(client, tmp_path):
    path = tmp_path / "locations.csv"
    path.write_text("Account,Location,TIV,Floors\nA,1,1.50,2\nA,2,2.25,3\n")
    options = {
        "columns": {"job_id": ["Account", "Location"], "beneficiary": "Account", "limit": "TIV"},
        "ignore_columns": ["Floors"],
        "expect_job_count": 2,
        "expect_total_limit": Decimal("3.750"),
    }
    assert client.plan_batch("locations", path, **options).job_count == 2
    for name, value in [("expect_job_count", 3), ("expect_total_limit", 4), ("ignore_columns", [])]:
        with pytest.raises(errors.InvalidInputError, match=name):
            client.plan_batch("locations", path, **{**options, name: value})


def test_a_priority_is_between_0_and_9(client):
    jobs = [create_job(priority=9), create_job(job_id="ordinary")]
    assert client.plan_batch("urgent", jobs, priority=1).job_count == 2
    with pytest.raises(errors.InvalidInputError, match="priority is 10"):
        client.plan_batch("urgent", jobs, priority=10)
    with pytest.raises(errors.InvalidInputError, match=r"jobs\[0\]\.priority"):
        client.plan_batch("urgent", [create_job(priority=10)])
