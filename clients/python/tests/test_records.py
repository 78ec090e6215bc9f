"""The conversion of the native module's replies."""

from dataclasses import dataclass

import pytest

from gerdt._records import create_record


@dataclass
class Run:
    run_id: str
    payment_count: int


def test_unknown_key_is_ignored_and_missing_key_is_an_error():
    values = {"new_field": 1, "payment_count": 2, "run_id": "morning"}
    assert create_record(Run, values) == Run("morning", 2)
    with pytest.raises(KeyError, match="run_id"):
        create_record(Run, {})
