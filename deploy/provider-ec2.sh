#!/bin/sh
# Example provider command for Amazon EC2. docs/scaling.md describes the protocol.
#
#   provider-ec2.sh CLUSTER LAUNCH_TEMPLATE v1 launch|list|terminate [ID]
#
# The launch template must expose instance tags in the metadata service, and its
# image must start a cloud relay whose node ID is the vokalo-id tag, and whose launch
# token is the vokalo-token tag. The token is void once the relay has started.
# AWS_COMMAND overrides the path of the AWS CLI.
set -eu

if [ $# -lt 4 ] || [ "$3" != v1 ]; then
	echo "usage: $0 CLUSTER LAUNCH_TEMPLATE v1 launch|list|terminate [ID]" >&2
	exit 64
fi
cluster=$1 launch_template=$2 operation=$4
aws=${AWS_COMMAND:-aws}

describe_instances() {
	query=$1
	shift
	"$aws" ec2 describe-instances --output text --query "$query" --filters \
		"Name=tag:vokalo-cluster,Values=$cluster" \
		"Name=instance-state-name,Values=pending,running,stopping,stopped,shutting-down" "$@"
}

case $operation in
launch)
	# The client token makes a repeated launch start nothing more.
	if ! message=$("$aws" ec2 run-instances --count 1 --client-token "$5" \
		--launch-template "LaunchTemplateName=$launch_template" \
		--tag-specifications "ResourceType=instance,Tags=[{Key=vokalo-cluster,Value=$cluster},{Key=vokalo-id,Value=$5},{Key=vokalo-token,Value=${VOKALO_LAUNCH_TOKEN:-}}]" \
		2>&1 >/dev/null); then
		echo "$message" >&2
		case $message in
		# EC2 limits the rate of calls. The other LimitExceeded errors are quotas.
		*RequestLimitExceeded* | *Throttl* | *RequestResourceCountExceeded*) exit 69 ;;
		*InsufficientInstanceCapacity* | *LimitExceeded*) exit 75 ;;
		esac
		exit 1
	fi
	;;
list)
	# Assigned first, so that a failed call fails the script and never looks like an empty list.
	rows=$(describe_instances "Reservations[].Instances[].[Tags[?Key=='vokalo-id']|[0].Value,State.Name]")
	# A stopped instance can be started again, so it is not reported as dead.
	echo "$rows" | awk 'NF == 2 && $1 != "None" {
		print $1, ($2 == "pending" ? "booting" : $2 == "shutting-down" ? "dead" : "running")
	}'
	;;
terminate)
	ec2_ids=$(describe_instances "Reservations[].Instances[].InstanceId" "Name=tag:vokalo-id,Values=$5")
	for ec2_id in $ec2_ids; do
		"$aws" ec2 terminate-instances --instance-ids "$ec2_id" >/dev/null
	done
	;;
*)
	echo "unknown operation \"$operation\", expected launch, list or terminate" >&2
	exit 64
	;;
esac
