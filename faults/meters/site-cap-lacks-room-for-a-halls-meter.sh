#!/usr/bin/env bash
# Right: a cap is refused unless it has room for the bases and other_most, also where the meter is a hall's. `hall base` counts it so.
# Wrong: the site takes a cap with room only for the present load. The hall keeps its base, so the feed passes the cap as the other loads rise within their terms.
source "$(dirname "$0")/../lib/sitelib.sh"; source "$(dirname "$0")/../lib/meterlib.sh"
site 200kW; cluster east 1; admit east 100kW; meter 0 other=10000; meters
echo "meters: [{name: chiller, includes_nodes: false, other_most: 40kW, other_rise: 10kW, $(modbus 0)}]" >"$D/meters.yaml"
reader reader "$D/meters.yaml" --cluster "$D/east"; within 30 status_is '.loads_w > 10000 and .loads_w < 25000' --cluster "$D/site" || unfit "the site does not count the load"
at site cap set 125kW; (( $? == 1 )) && exit 0
for other in 20000 30000 40000; do meter 0 other=$other; sleep 21; done
echo "the nodes have $(kw east)kW, and the chiller 40kW"; at site status; (($(kw east) + 40 <= 125))
