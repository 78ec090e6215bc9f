"""Export and offline verification of evidence bundles."""

import json

import pytest
from conftest import REPOSITORY, TIMEOUT_S, create_job

from gerdt import Client, errors, verify_evidence, verify_receipt


@pytest.fixture(scope="module")
def bundle(devnet):
    client = Client(devnet.config_path)
    client.submit_batch("audited", [create_job(job_id=str(seed), seed=seed) for seed in range(3)])
    client.wait_for_batch("audited", timeout_s=TIMEOUT_S)
    output_path = devnet.directory / "payments.csv"
    devnet.run_command("payment", "export", "audited", "--run-id", "run", "--output", output_path)
    return client.export_evidence("audited")


def test_bundle_proves_the_report_and_the_payment_run(bundle, client, devnet):
    evidence = verify_evidence(bundle, devnet.directory / "genesis.json")
    assert evidence.rows == client.fetch_report("audited")
    assert (evidence.batch_id, evidence.job_count, evidence.unexported_payout) == ("audited", 3, 0)
    assert evidence.total_payout == sum(row.payout for row in evidence.rows) > 0
    assert [(run.run_id, run.total) for run in evidence.runs] == [("run", evidence.total_payout)]


def test_bundle_names_and_checks_the_model(bundle, devnet):
    genesis_path, paths = devnet.directory / "genesis.json", [devnet.directory / "payments.csv"]
    program = (REPOSITORY / "guests/elf/stencil.v2.elf").read_bytes()
    evidence = verify_evidence(bundle, genesis_path, program=program, payment_paths=paths)
    assert [(model.data, model.job_count) for model in evidence.models] == [(None, 3)]
    assert (evidence.reconciled_run_ids, evidence.unchecked_account_run_ids) == (["run"], [])
    with pytest.raises(errors.VerificationError, match=evidence.models[0].program):
        verify_evidence(bundle, genesis_path, program=program + b"\0")
    with pytest.raises(errors.VerificationError, match="no data file"):
        verify_evidence(bundle, genesis_path, data=b"1")


def test_altered_bundle_is_rejected(bundle, devnet):
    for altered in [b"", bundle[:-1], bundle + b"\0", bundle.replace(b"policy", b"forged", 1)]:
        with pytest.raises(errors.VerificationError):
            verify_evidence(altered, devnet.directory / "genesis.json")


def test_other_genesis_is_rejected(bundle, devnet, tmp_path):
    genesis_path = tmp_path / "genesis.json"
    with pytest.raises(errors.ConfigError):
        verify_evidence(bundle, genesis_path)
    genesis = json.loads((devnet.directory / "genesis.json").read_text())
    genesis_path.write_text(json.dumps(genesis | {"chain_name": "other"}))
    with pytest.raises(errors.VerificationError, match="is from chain"):
        verify_evidence(bundle, genesis_path)


def test_receipt_proves_one_payout_and_is_no_bundle(bundle, client, devnet):
    genesis_path = devnet.directory / "genesis.json"
    row = max(client.fetch_report("audited"), key=lambda row: row.payout)
    program = (REPOSITORY / "guests/elf/stencil.v2.elf").read_bytes()
    receipt = client.export_receipt("audited", row.job_id)
    payout = verify_receipt(receipt, genesis_path, program=program)
    assert (payout.batch_id, payout.job_id, payout.payout) == ("audited", row.job_id, row.payout)
    assert payout.limit >= payout.payout > 0
    with pytest.raises(errors.VerificationError, match=payout.program):
        verify_receipt(receipt, genesis_path, program=program + b"\0")
    for altered in [bundle, receipt[:-1], receipt.replace(b"policy", b"forged", 1)]:
        with pytest.raises(errors.VerificationError):
            verify_receipt(altered, genesis_path)
    with pytest.raises(errors.VerificationError, match="one payout"):
        verify_evidence(receipt, genesis_path)
    with pytest.raises(errors.NotFoundError):
        client.export_receipt("audited", "absent")
