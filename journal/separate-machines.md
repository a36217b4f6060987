# Growth and zones on separate machines

Processes on one machine share its cores, and have no network between them. That leaves two questions:

1. Do queries a second grow in step with nodes under uneven traffic? The aim is 80% of linear from 4 nodes to 32. An [early build](benchmarks-scale.md#separate-machines) gained nothing beyond 16.
2. What do roll calls and the loss of a zone cost, with 1-2 ms between three zones?
3. Do 100 million rows serve 200 filtered queries a second during ingestion? They take 37 GB in the bucket and as much in the caches, and one shared machine had room and time for 8 million.
4. The first run on 32 nodes showed what the busiest namespace's owner and followers waste. Do the changes for that help?
