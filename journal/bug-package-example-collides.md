# The test of the package example failed by chance

**Found by** a developer (a model), in two test runs without `--dist loadfile`. The product is not affected.

**Symptom.** The example of installation.md failed in `cpack`. Eight later runs, two at a time, passed.

**Cause.** Each pytest worker that gets a test of the file starts all pages, and every page had the repository's `build` directory. So several
`cpack` runs used one `build/package`. Of three that started 0.3 s apart, one failed with "Problem compressing the directory".

**Fix.** A page gets its own `build` directory, and shares only `build/release`.

**Test.** `test_pages_do_not_share_their_package_directory`.

**Cost.** None.
