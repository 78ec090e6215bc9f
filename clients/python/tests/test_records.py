"""The conversion of the native module's replies."""

import pytest

from gerdt import Model
from gerdt._records import create_record


def test_unknown_key_is_ignored_and_missing_key_is_an_error():
    values = {"job_count": 3, "new_field": 1, "data": None, "program": "ab"}
    assert create_record(Model, values) == Model("ab", None, 3)
    with pytest.raises(KeyError, match="program"):
        create_record(Model, {})
