# Python refused three inputs that d7e3101 stored

**Found by** an independent tester of the clients (a model).

| Input | Cause | Fix | Test |
|---|---|---|---|
| A graph whose `columns` also name the site columns of its source table | The titles had to be edge attributes | The nodes are the sites if no edge has either title; a mixture stays refused | `test_columns_may_name_the_site_columns_of_a_graphs_source_table` |
| All edges have `weight`, and some an equal `cost` | Only the titles were compared | An alias conflicts only in a row where its value differs | `test_alias_with_an_equal_value_is_no_conflict` |
| A `csv.DictReader` row that ends with a comma and a space | The space counted as a surplus value | Blank surplus fields are ignored | `test_blank_surplus_field_of_a_dict_reader_is_ignored` |

**Cost.** One comparison per row that has two titles of a field. The time is not measured.
