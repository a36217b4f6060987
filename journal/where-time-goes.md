# Where the time goes

## Questions for other machines
The development machine is shared, and one machine holds neither the rows nor the rate of the reference load.

1. At full size on a quiet machine, where does the time of the headline's typical query go, and that of its slowest 1%?
2. How many cores does `casewise` take at 20,000 queries and 4,000 batches a second on 51 million rows of 768 dimensions, and what gives way first when the load rises?
