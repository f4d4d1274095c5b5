# Can a trained planner spend a device's few writes better?

It breaks `reuse` less often, and loses a little less. The figures follow with the final weights.
