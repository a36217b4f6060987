# The upgrade that turned the chart's autoscaler on stopped every node but one

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of other stores and programs
- **Test:** `test_turning_the_autoscaler_on_keeps_the_nodes_that_are_running` in `tests/deploy/test_deploy.py`

## How it showed

Five of six pods were deleted at once, with their cache volumes.

## Cause

The chart then left `replicas` out, and a field that is removed goes back to 1.

## Fix

Under autoscaling the chart looks up the number that is running, and gives that. Where nothing is running, it still leaves the field out.

Always giving a number was proposed. But tools that render the chart with no cluster cannot look it up, and would then put the autoscaler's work back to the minimum at every change. With such a tool, the one change that turns the autoscaler on still needs Kubernetes' own procedure.

## Cost

None.
