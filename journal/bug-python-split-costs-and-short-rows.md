# Python stored split costs and short rows that `import` refuses

**Symptom.** Under the header `id,from,to,cost,note`, the row `1,10,11,2,5` was stored with the cost 2 from `csv.DictReader` and from pandas. A row with a missing
field was refused from a `csv.DictReader`, but stored with shifted values from `list(csv.DictReader(...))`.

**Cause.** Python had no counterpart of the CSV reader's rule for an unquoted decimal comma. The check for short rows asked whether the source is a reader, because
`None` is an ordinary value elsewhere.

**Fix.** `SplitCostCheck` applies the reader's rule to all rows with titles, and to a DataFrame. It skips a reader with another delimiter, and a call that names the
cost in `columns`. Rows count as those of a reader if every value of every row is a `str`, apart from `None` at the end of a row.

| Rejected option | Reason |
|---|---|
| Check only a `csv.DictReader` for split costs | `pandas.read_csv` splits the same rows, and is more common |
| Refuse every row that ends with `None` | Database rows with a `NULL` note are valid. They have numbers, which a reader never returns |

**Cost.** Python cannot see quotes, or the delimiter of a list, so it refuses a few tables that `import` accepts. So it does rows of only text that end with `None`.

**Tests.** `test_reader_and_package_refuse_the_same_unquoted_decimal_commas` and `test_short_row_in_a_list_of_a_dict_reader_is_refused`.
