# Codes in PostgreSQL's array became floats

- **Status:** fixed
- **Harm:** lost data
- **Test:** `what_would_be_misread_is_refused_with_its_cause` in `crates/freshet/tests/cluster/import_ordinary.rs`

## How it showed

An independent tester who tried other systems' bugs imported `{1.10,1.1}`, and got `[1.1, 1.1]`.

## Cause

Only a lone number's spelling was checked.

## Fix

Each element in braces is checked too.

The test was written with the fix, and was not seen to fail without it.

## Cost

An embedding in braces may need `--vector-column`, if its name is not `vector`.
