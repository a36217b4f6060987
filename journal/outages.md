# Queries through an outage of the bucket
