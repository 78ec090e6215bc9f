"""The conversion of the native module's replies."""

from dataclasses import FrozenInstanceError, dataclass
from decimal import Decimal

import pytest

from gerdt._records import Overpayment, create_record, create_rows


@dataclass
class Run:
    run_id: str
    payment_count: int


def test_unknown_key_is_ignored_and_missing_key_is_an_error():
    values = {"new_field": 1, "payment_count": 2, "run_id": "morning"}
    assert create_record(Run, values) == Run("morning", 2)
    with pytest.raises(KeyError, match="run_id"):
        create_record(Run, {})


def test_rows_equal_the_records_that_are_created_singly():
    row = {"job_id": "j", "beneficiary": "b", "paid_in_batch": "n", "payer": None, "new_field": 1}
    values = [row | {"recoverable": amount} for amount in ["1.50", "1.5", "1.50"]]
    rows = create_rows(Overpayment, 7, values)
    assert rows == [create_record(Overpayment, row) for row in values]
    assert [repr(row.recoverable) for row in rows[:2]] == [
        repr(Decimal("1.50")),
        repr(Decimal("1.5")),
    ]
    with pytest.raises(FrozenInstanceError):
        rows[0].job_id = "k"
    with pytest.raises(KeyError, match="recoverable"):
        create_rows(Overpayment, 7, [row])
