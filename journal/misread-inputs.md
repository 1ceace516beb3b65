# Inputs that were misread without an error

Files from R, PostgreSQL, pgRouting and spreadsheets gave wrong trees with exit status 0. The earlier trials
([file-checks](file-checks.md)) had varied how a clean file is saved, but not what its values mean.

## Names

`NA` joined every row that lacked a site, `12.0` was not site 12, and a no-break space split a site in two.

| Option | Verdict |
|---|---|
| Normalize every name before hashing it | It changes the ids of stored names, and merges names that really differ |
| Refuse only a pair of look-alikes | It misses the pair that arrives in two requests, unless each write fetches the whole table |
| Refuse such names always | Stored ones become unusable, and no site can be called `NA` |
| **Refuse a suspect name unless it is stored, with one option to store it** | Chosen, and the only one built |

- Visible variants, such as a typographic apostrophe, are ordinary spelling, so they are refused only beside their twin.
  A plain spelling that arrives after a stored variant is not noticed: it cannot be found by a hash.
- Decomposed accents were first refused. A file saved that way is not ambiguous, so they are now converted to NFC.
- Joiners are exempt in Arabic, Indic and emoji text, whose spelling needs them.
- utf8proc's static library has 350 kB; ICU's data alone has 31 MB.

## Numbers

- "A decimal comma elsewhere makes `1.250` a thousand" was rejected: one row typed in another locale would be wrong
  by a factor of 1,000. Only the same character in another cost is evidence.
- Between commas, refusing every `1.251` would refuse this program's own export, and refusing every `1.250` would refuse
  `%.3f`. An integer beside a zero-padded fraction fits neither, so only that is refused.
- R writes the id 100000 as `1e+05`. A spreadsheet's rounded `1.23457E+11` and `%g`'s `1.23457e+06` can be told from that by
  their form. `%g`'s `1e+06` for 1000001 cannot, so a file in which every large id was rounded to so few digits is misread.

## Extra columns

`cost,note` with `2,5` differs from `cost,capacity` with `2,5` only in the title. Refusing every number after an integer
cost would refuse ordinary tables, so the column must be text by its title or by another of its values.
Taking the lower of `cost` and `reverse_cost` would be right for pgRouting, but is a guess for any other file.

## gzip

`gzread` treats anything after a member that lacks the signature as the end. `inflate` is now called directly. Trailing
zeros are refused too, although `gzip` ignores them, because a crash can leave zeros in place of a member.

## Speed

Validating and then reading a file, without a cluster. CPU time is the median and range of five alternating runs on an
overloaded machine; instructions are counted by Callgrind for the first 100,000 rows.

| Input | 0.1.0, ms | Now, ms | Instructions, millions |
|---|---|---|---|
| 3M plain rows | 527 (442-607) | 465 (424-532) | 141 to 140 |
| 1M plain rows in gzip | 809 (776-947) | 848 (751-891) | |
| 1M rows with semicolons and decimal commas | 367 (312-418) | 360 (321-506) | 405 to 465 |
| 1M rows with two extra columns | 322 (310-578) | 609 (391-736) | 432 to 589 |
| 1M rows with 200,000 names | 1,907 (1,441-2,006) | 1,752 (1,601-2,258) | 555 to 702 |
| An HTTP body of 100,000 plain rows with random ids | 7.2 (4.9-7.3) | 8.6 (8.6-8.7) | |

The last row pays for the new check of repeated ids, which ascending ids skip.

- The first version took 649 to 770 ms for the semicolons, against 398 to 421: it parsed each id twice, and split every
  cost. Checking eight digits at a time and a shortcut for a known decimal separator were not timed separately.
- Sending each new name with an umlaut through utf8proc took 1,371 million instructions. Latin-1 letters now bypass it.
