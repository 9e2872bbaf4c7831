# Fixes that are not applied

These patches have not passed CI, and the product lacks their fixes. Apply one with `git am -3`, and then delete it.
`reproductions.txt` has scripts for the `bug-core-*` and `bug-tools-*` entries.
