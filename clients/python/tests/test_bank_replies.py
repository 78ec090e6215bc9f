"""Bank replies, aggregate limits and the statement of a policy."""

from decimal import Decimal

import pandas as pd
import pytest
from conftest import TIMEOUT_S, create_job

from gerdt import errors, verify_policy_evidence


def test_returned_payment_is_repaid_within_its_limit(client, devnet, tmp_path):
    policy = {"policy_id": "P-1", "period": "2027", "aggregate_limit": Decimal("0.05")}
    job = create_job(job_id="returned", beneficiary="holder", seed=4, **policy)
    client.submit_batch("returned", [job])
    payout = client.wait_for_batch("returned", timeout_s=TIMEOUT_S).total_payout
    run = client.export_payments("returned", "a", tmp_path / "a")
    assert (run.total, run.over_limit_total) == (Decimal("0.05"), payout - Decimal("0.05"))

    path = tmp_path / "replies.csv"
    payment_id = client.fetch_payments("returned")[0].payment_id
    path.write_text(f"payment_id,status,reason\n{payment_id},returned,AC04\nother,paid,\n")
    summary = client.reconcile_payments(path)
    assert [(row.job_id, row.amount) for row in summary.released] == [("returned", run.total)]
    assert [row.reference for row in summary.unmatched] == ["other"]
    assert client.fetch_payments("returned")[0].bank_status == "returned"
    assert client.export_payments("returned", "b", tmp_path / "b").total == run.total
    with pytest.raises(errors.InvalidInputError, match="payment_id and status"):
        client.reconcile_payments(tmp_path / "a")

    statement = client.fetch_policy("holder", from_batch="returned")
    assert (statement.owed, statement.returned, statement.unconfirmed) == (
        payout,
        run.total,
        run.total,
    )
    bundle = client.export_policy_evidence("holder", from_batch="returned")
    genesis_path = devnet.directory / "genesis.json"
    assert verify_policy_evidence(bundle, genesis_path).transfers == statement.transfers
    with pytest.raises(errors.VerificationError):
        verify_policy_evidence(bundle[:-1], genesis_path)


@pytest.mark.parametrize("unit", ["ms", "us", "ns"])
def test_a_filtered_frame_with_timestamps_is_a_table_of_replies(client, tmp_path, unit):
    def reconcile_frame(time):
        frame = pd.DataFrame({"payment_id": ["a", "b", "c", "d"], "status": "paid"})
        frame["booking_date"] = pd.Series([time] * 4, dtype=f"datetime64[{unit}]")
        frame.iloc[[0, 1, 3]].to_parquet(tmp_path / "replies.parquet")
        return client.reconcile_payments(tmp_path / "replies.parquet")

    summary = reconcile_frame("2026-03-01 23:59")
    assert [row.reference for row in summary.unmatched] == ["a", "b", "d"]
    with pytest.raises(errors.InvalidInputError, match=r"2200-03-01.*today or an earlier date"):
        reconcile_frame("2200-03-01 23:59")
