"""The conversion of the native module's replies."""

import pytest

from gerdt import PaymentRun
from gerdt._records import create_record


def test_unknown_key_is_ignored_and_missing_key_is_an_error():
    values = {"total": 3, "new_field": 1, "payment_count": 2, "run_id": "morning"}
    assert create_record(PaymentRun, values) == PaymentRun("morning", 2, 3)
    with pytest.raises(KeyError, match="run_id"):
        create_record(PaymentRun, {})
