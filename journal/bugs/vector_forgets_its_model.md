# A vector can be filled by two models

- **Status:** limit
- **Harm:** wrong answer
- **Left:** All of it. The schema would have to remember the last model.

## How it showed

After `"embed": null`, `freshet embed` with another model into the same vector succeeded. The old rows kept the old model's vectors, so their distances meant nothing.

## Cause

Turning an embedding off removes the only record of its model.
