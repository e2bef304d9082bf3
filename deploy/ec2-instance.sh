#!/bin/sh
# Runs on an EC2 instance that provider-ec2.sh has launched. docs/guides/deployment.md says where.
#
#   ec2-instance.sh identity                    prints VOKALO_ID and VOKALO_LAUNCH_TOKEN, for relay.env
#   ec2-instance.sh on-reclaim COMMAND...       runs COMMAND when EC2 announces that it reclaims this spot instance
#
# CURL_COMMAND overrides the path of curl, and POLL_INTERVAL_S the 5 s between two requests for that notice.
set -eu

curl=${CURL_COMMAND:-curl}
service_url=http://169.254.169.254/latest

read_metadata() {
	session=$("$curl" -fsm 2 -X PUT -H 'X-aws-ec2-metadata-token-ttl-seconds: 60' "$service_url/api/token") &&
		"$curl" -fsm 2 -H "X-aws-ec2-metadata-token: $session" "$service_url/meta-data/$1"
}

case ${1:-} in
identity)
	if launch=$(read_metadata "tags/instance/vokalo-launch-$(read_metadata ami-launch-index)"); then
		launch=${launch#*:}
		id=${launch%:*} token=${launch#*:}
	elif ! id=$(read_metadata tags/instance/vokalo-id) || ! token=$(read_metadata tags/instance/vokalo-token); then
		echo "the metadata service has no vokalo tags; the launch template must set InstanceMetadataTags to enabled" >&2
		exit 1
	fi
	printf 'VOKALO_ID=%s\nVOKALO_LAUNCH_TOKEN=%s\n' "$id" "$token"
	;;
on-reclaim)
	shift
	until read_metadata spot/instance-action >&2; do
		sleep "${POLL_INTERVAL_S:-5}"
	done
	exec "$@"
	;;
*)
	echo "usage: $0 identity | on-reclaim COMMAND..." >&2
	exit 64
	;;
esac
