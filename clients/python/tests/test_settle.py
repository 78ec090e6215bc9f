"""The nightly job, its payers and its approvals."""

from collections import Counter
from datetime import UTC, datetime, time
from pathlib import Path
from zoneinfo import ZoneInfo

import pytest
from conftest import create_job, start_devnet, start_proxy

from gerdt import Client, errors, verify_evidence


def create_jobs(prefix):
    return [
        create_job(job_id=f"{prefix}-{seed}", seed=seed, payer=f"insurer-{seed % 2}")
        for seed in range(6)
    ]


def test_a_night_gives_each_payer_its_files_and_a_proven_statement(client, devnet, tmp_path):
    arguments = ("payers", create_jobs("payers"), tmp_path / "out.csv")
    for zone in [UTC, ZoneInfo("Europe/Amsterdam")]:
        with pytest.raises(errors.InvalidInputError, match="invalid cutoff"):
            client.settle_batch(*arguments, cutoff=time(6, tzinfo=zone))
    night = client.settle_batch(
        *arguments,
        cutoff=datetime(2999, 1, 1, tzinfo=UTC),
        evidence_path=tmp_path / "evidence",
        max_file_payments=2,
        max_file_total=10**6,
        min_executions=3,
    )
    assert (night.outcome, night.export.executed_count) == ("complete", 6)
    assert max(file.payment_count for file in night.export.files) == 2
    statements = client.fetch_statements("payers")
    assert [row.payer for row in statements] == ["insurer-0", "insurer-1"]
    for row in statements:
        assert row.payout == sum(
            file.total for file in night.export.files if file.payer == row.payer
        )
    evidence = verify_evidence(
        Path(night.evidence_path).read_bytes(),
        devnet.directory / "genesis.json",
        payment_paths=[file.path for file in night.export.files],
    )
    assert (evidence.reconciled_run_ids, evidence.statements) == (["settle"], statements)
    with pytest.raises(errors.InvalidInputError, match="absent"):
        verify_evidence(
            Path(night.evidence_path).read_bytes(),
            devnet.directory / "genesis.json",
            payment_paths=[tmp_path / "absent"],
        )

    assert client.settle_batch(*arguments).export.is_repeat
    arguments = (*arguments[:2], tmp_path / "again.csv")
    assert client.settle_batch(*arguments, run_id="again").outcome == "nothing_to_pay"
    with pytest.raises(errors.NeedsDecisionError):
        client.settle_batch("copy-of-payers", *arguments[1:])


def test_a_night_survives_an_outage_at_each_request(devnet, tmp_path):
    request_counts = Counter()

    def fail_first_attempt(path, body):
        # A repetition has the same length, and may have another height.
        request_counts[path, len(body)] += 1
        return 502 if request_counts[path, len(body)] % 2 else None

    with start_proxy(devnet, fail_first_attempt) as config_path:
        night = Client(config_path).settle_batch(
            "outages",
            create_jobs("outages"),
            tmp_path / "out.csv",
            event="outages",
            cutoff=datetime(2999, 1, 1, tzinfo=UTC),
            evidence_path=tmp_path / "evidence",
            min_executions=3,
        )
    assert (night.outcome, night.export.executed_count) == ("complete", 6)
    assert Path(night.evidence_path).exists()
    assert request_counts.total() > 100


def test_missing_bank_details_give_a_warning(client, tmp_path):
    details_path = tmp_path / "bank.csv"
    details_path.write_text("beneficiary,name,iban\nother,A,DE89370400440532013000\n")
    arguments = ("accounts", create_jobs("accounts"), tmp_path / "out.csv")
    with (
        pytest.warns(UserWarning, match="lack the beneficiaries of 6 job") as caught,
        pytest.raises(errors.InvalidInputError),
    ):
        client.settle_batch(*arguments, bank_details_path=details_path)
    assert caught[0].filename == __file__


def test_an_absent_dataset_is_no_reason_to_retry(client, tmp_path):
    with pytest.raises(errors.NotFoundError):
        client.download_dataset("ab" * 32, tmp_path / "copy")


def test_a_run_waits_for_its_approval_and_can_be_cancelled(tmp_path):
    with start_devnet() as devnet:
        account = devnet.run_command("account", "keys")["account"]
        grant = f"--grant={account}=admin,approver"
        devnet.run_command("account", "change-keys", grant, "--approval-count=1")
        client = Client(devnet.config_path)
        arguments = ("night", create_jobs("job"), tmp_path / "out.csv")
        with pytest.raises(errors.NeedsApprovalError):
            client.settle_batch(*arguments)
        review = client.approve_run("night", "settle", dry_run=True)
        assert (review.state, review.missing_vote_count) == ("needs_approval", 1)
        assert client.approve_run("night", "settle", expect_total=review.total).voters == [account]
        assert client.settle_batch(*arguments).export.total == review.total
        assert client.cancel_run("night", "settle").state == "cancelled"
        with pytest.raises(errors.RefusedError, match="is cancelled"):
            client.settle_batch(*arguments)
