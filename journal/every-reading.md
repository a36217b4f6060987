# Indexing every reading

## The same word

## Prefixes

## Upgrades
