# The heading `limit (%)` was read as `limit`

**Found by** a model that read the code.

**Symptom.** Percentages, or thousands under `limit (千円)`, became amounts.

**Cause.** Headings were compared by their ASCII letters and digits alone.

**Fix.** A heading with a percent or per-mille sign, or with another letter or digit, is not `limit`.

**Cost.** `limit (円)` is refused too, as `limit (JPY)` always was.

**Test.** `a_heading_with_a_scale_is_not_the_limit`.
