# A bare number in a `json` attribute is rounded to a float

- **Status:** limit
- **Harm:** lost data
- **Left:** All of it. Numbers inside an object keep their digits.

## How it showed

`0.1234567890123456789012` came back as `0.12345678901234568`, both alone and in the array `["a", …]`.

## Cause

A write is parsed before its types are known. Only objects, nested arrays and arrays of numbers keep their text, so `Literal::to_json` gets a float.
