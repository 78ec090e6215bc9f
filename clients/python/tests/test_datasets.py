"""Directories that jobs read."""

import hashlib

import pytest
from conftest import REPOSITORY, TIMEOUT_S

from gerdt import ProgramJob, errors, verify_evidence

DIGEST = hashlib.sha256(b"abc").hexdigest()


@pytest.fixture
def directory(tmp_path):
    path = tmp_path / "terrain"
    (path / "tiles").mkdir(parents=True)
    (path / "tiles/1").write_bytes(b"abc")
    (path / "data").write_bytes(bytes(range(200)) * 50)
    (path / "SHA256SUMS").write_text(f"{DIGEST}  tiles/1\n")
    return path


def test_an_uploaded_directory_can_be_downloaded(client, directory, tmp_path):
    root = client.upload_dataset(directory)
    assert client.download_dataset(root, tmp_path / "copy", paths=["tiles"]) == 1
    assert (tmp_path / "copy/tiles/1").read_bytes() == b"abc"
    for arguments in [(root, tmp_path / "copy"), ("terrain", tmp_path / "other")]:
        with pytest.raises(errors.InvalidInputError):
            client.download_dataset(*arguments)
    (directory / "tiles/1").write_bytes(b"ab")
    with pytest.raises(errors.InvalidInputError, match="truncated"):
        client.upload_dataset(directory)


def test_evidence_shows_the_digests_of_a_batch(client, devnet, directory):
    program = (REPOSITORY / "guests/elf/flood.elf").read_bytes()
    job = ProgramJob(job_id="a", beneficiary="b", limit=5, step_limit=10**9, input=b"3.2 250 30")
    client.submit_batch("tiles", [job], program=program, data_directory=directory, no_data=True)
    client.wait_for_batch("tiles", timeout_s=TIMEOUT_S)
    bundle, genesis_path = client.export_evidence("tiles"), devnet.directory / "genesis.json"
    evidence = verify_evidence(bundle, genesis_path, data_directory=directory)
    [dataset] = evidence.datasets
    assert (dataset.root, dataset.unlisted_count) == (evidence.models[0].dataset, 1)
    assert dataset.digests == {"tiles/1": DIGEST}
    (directory / "data").write_bytes(b"other")
    with pytest.raises(errors.VerificationError, match=dataset.root):
        verify_evidence(bundle, genesis_path, data_directory=directory)
