"""Payment export, holds and releases, and the cancellation of a batch."""

from concurrent.futures import ThreadPoolExecutor
from datetime import date

import pytest
from conftest import TIMEOUT_S, create_job

from gerdt import Client, errors, verify_evidence

BANK_DETAILS = """beneficiary,name,iban,address_town,address_country
exchange,Exchange AG,DE89370400440532013000,Bonn,DE
policy,A & B,GB82WEST12345698765432,,
"""


def settle_batch(client, batch_id, job_prefix=None, **options):
    """Return the ids of the jobs that have a payout."""
    jobs = [create_job(job_id=f"{job_prefix or batch_id}-{seed}", seed=seed) for seed in range(6)]
    client.submit_batch(batch_id, jobs, **options)
    client.wait_for_batch(batch_id, timeout_s=TIMEOUT_S)
    job_ids = [row.job_id for row in client.fetch_report(batch_id) if row.payout]
    assert len(job_ids) > 2
    return job_ids


def list_job_ids(client, batch_id, state):
    return [row.job_id for row in client.fetch_payments(batch_id) if row.state == state]


def test_pain001_equals_that_of_the_command_and_reconciles(client, devnet, tmp_path):
    held_id, *other_ids = settle_batch(client, "paid")
    bank_path, output_path, copy_path = (tmp_path / name for name in ["bank", "output", "copy"])
    options = {"format": "pain001", "bank_details_path": bank_path, "debtor": "exchange"}
    bank_path.write_text(BANK_DETAILS.replace("policy", "other"))
    for path, changes, expected in [
        (output_path, {}, "no run was recorded"),
        (output_path, {"debtor": None}, "needs a debtor"),
        (output_path, {"format": "xml"}, "unknown variant"),
        (bank_path, {}, "overwrite the bank details"),
    ]:
        with pytest.raises(errors.InvalidInputError, match=expected):
            client.export_payments("paid", "morning", path, **options | changes)

    bank_path.write_text(BANK_DETAILS)
    assert client.hold_payments("paid", [held_id, held_id]).payment_count == 1
    assert client.export_payments("paid", "look", output_path, dry_run=True, **options).is_preview
    run = client.export_payments(
        "paid", "morning", output_path, execution_date=date(2030, 1, 2), **options
    )
    assert (run.is_repeat, run.payment_count, run.held_count) == (False, len(other_ids), 1)
    assert run.is_complete
    assert run.total == sum(row.payout for row in client.fetch_payments("paid") if row.run_id)
    command = "payment export paid --run-id=morning --format=pain001 --debtor=exchange"
    paths = ["--output", copy_path, "--bank-details", bank_path]
    devnet.run_command(*command.split(), "--execution-date=2030-01-02", *paths)
    assert output_path.read_bytes() == copy_path.read_bytes()
    with pytest.raises(errors.RefusedError, match="already covers"):
        client.hold_payments("paid", other_ids)
    with pytest.raises(errors.NotReadyError):
        client.export_payments("paid", "noon", copy_path, **options)

    arguments = client.export_evidence("paid"), devnet.directory / "genesis.json"
    verify_evidence(*arguments, payment_paths=[output_path], bank_details_path=bank_path)
    with pytest.raises(errors.VerificationError, match="given twice"):
        verify_evidence(*arguments, payment_paths=[output_path, copy_path])


def test_one_of_concurrent_exports_is_the_first(client, devnet, tmp_path):
    job_ids = settle_batch(client, "concurrent")

    def export_run(index):
        return Client(devnet.config_path).export_payments("concurrent", "a", tmp_path / f"{index}")

    with ThreadPoolExecutor(4) as pool:
        runs = list(pool.map(export_run, range(4)))
    assert sorted(run.is_repeat for run in runs) == [False, True, True, True]
    assert {run.payment_count for run in runs} == {len(job_ids)}


def test_unverified_payment_needs_an_explicit_release(client):
    held_id, released_id, *_ = settle_batch(client, "unverified", no_verifier=True)
    batch = client.wait_for_batch("unverified")
    assert (batch.failed_count, batch.unverified_count) == (0, batch.job_count)
    client.hold_payments("unverified", [held_id])
    assert client.release_payments("unverified", [], unverified=True).payment_count == 0
    assert client.release_payments("unverified", [released_id]).unverified_count == 1
    assert list_job_ids(client, "unverified", "payable") == []
    client.release_payments("unverified", [released_id], unverified=True)
    assert list_job_ids(client, "unverified", "payable") == [released_id]
    assert client.release_all_unverified("unverified").payment_count == batch.job_count - 2
    assert list_job_ids(client, "unverified", "held") == [held_id]

    with pytest.raises(errors.NotFoundError, match="absent"):
        client.hold_payments("unverified", [released_id, "absent"])
    with pytest.raises(TypeError):
        client.hold_payments("unverified", released_id)
    assert list_job_ids(client, "unverified", "held") == [held_id]


def test_job_that_another_batch_has_paid_needs_an_explicit_release(client, tmp_path):
    job_ids = settle_batch(client, "first")
    client.export_payments("first", "a", tmp_path / "first")
    assert settle_batch(client, "second", job_prefix="first", retry_of="first") == job_ids
    run = client.export_payments("second", "a", tmp_path / "a")
    assert (run.payment_count, run.duplicate_count, run.failed_count) == (0, len(job_ids), 0)
    assert {row.paid_in_batch for row in client.fetch_payments("second") if row.payout} == {"first"}
    assert client.release_payments("second", job_ids[:1]).duplicate_count == 1
    assert list_job_ids(client, "second", "duplicate") == job_ids
    client.release_payments("second", job_ids[:1], duplicate=True)
    assert client.export_payments("second", "b", tmp_path / "b").payment_count == 1
    assert client.release_all_duplicates("second").payment_count == len(job_ids) - 1
    assert list_job_ids(client, "second", "payable") == job_ids[1:]


def test_changed_job_needs_an_event(client, tmp_path):
    def create_jobs(seed):
        return [create_job(job_id="reused", seed=seed)]

    for batch_id, seed in [("january", 4), ("february", 2)]:
        client.submit_batch(batch_id, create_jobs(seed))
        assert client.wait_for_batch(batch_id, timeout_s=TIMEOUT_S).total_payout > 0
    client.export_payments("january", "a", tmp_path / "january")
    with pytest.raises(errors.RefusedError, match='batch "january" has paid'):
        client.submit_batch("march", create_jobs(3))
    client.submit_batch("march", create_jobs(3), event="march")
    with pytest.raises(errors.RefusedError, match='batch "january" has paid'):
        client.export_payments("february", "a", tmp_path / "february")
    assert list_job_ids(client, "february", "ambiguous") == ["reused"]
    client.declare_event("february", event="february")
    assert list_job_ids(client, "february", "payable") == ["reused"]
    with pytest.raises(errors.NotReadyError, match="another input"):
        client.declare_event("february", retry_of="january")
    assert client.hold_all_ambiguous("february").payment_count == 1
    client.release_payments("february", ["reused"])
    client.declare_event("february", corrects="january")
    run = client.export_payments("february", "a", tmp_path / "february")
    old, new = (client.fetch_payments(name)[0].payout for name in ["january", "february"])
    assert (run.total, run.recoverable_total) == (max(new - old, 0), max(old - new, 0))
    assert sum(row.recoverable for row in client.fetch_overpayments("february")) == max(
        old - new, 0
    )
    with pytest.raises(errors.RefusedError, match=r'\["january"\] would stay'):
        client.declare_event("february", event="april")
    client.declare_event("february", event="april", distinct_from=["january"])


def test_complete_batch_has_no_job_to_cancel(client):
    client.submit_batch("complete", [create_job()])
    batch = client.cancel_batch("complete")
    assert (batch.cancelled_count, batch.remaining_count, batch.placeholder_count) == (0, 1, 0)
    assert client.wait_for_batch("complete", timeout_s=TIMEOUT_S).is_cancelled is False


def test_invalid_or_conflicting_option_has_its_error_class(client, tmp_path):
    jobs = [create_job(job_id="options")]
    for rate in [1_000_000, 1_000_000, None]:
        client.submit_batch("options", jobs, rate=rate)
    for submit_jobs in [client.plan_batch, client.submit_batch]:
        with pytest.raises(errors.RefusedError, match="rate 1000000"):
            submit_jobs("options", jobs, rate=2_000_000)
    with pytest.raises(errors.InvalidInputError, match="rate"):
        client.plan_batch("options", jobs, rate=-1)
    with pytest.raises(errors.InvalidInputError, match="default_payout"):
        client.plan_batch("options", jobs, default_payout=-1)
    with pytest.raises(errors.InvalidInputError):
        client.declare_event("options", event="flood\n")
    with pytest.raises(errors.InvalidInputError):
        client.export_payments("options", "a;-1", tmp_path / "run")
