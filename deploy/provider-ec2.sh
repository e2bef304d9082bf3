#!/bin/sh
# Example provider command for Amazon EC2. docs/reference/provider.md describes the protocol.
#
#   provider-ec2.sh CLUSTER TEMPLATE[,TEMPLATE...] v1 launch|launch-batch|list|terminate [ID...]
#
# Each launch template has one zone and instance type. They are tried in order while EC2 lacks capacity.
# A template must expose instance tags in the metadata service, and its image must start a cloud relay
# with the node ID and the launch token that `ec2-instance.sh identity` prints.
# Set directory.cloud.batch_size to at most 40, since an instance has at most 50 tags.
# AWS_COMMAND overrides the path of the AWS CLI.
set -euf

if [ $# -lt 4 ] || [ "$3" != v1 ]; then
	echo "usage: $0 CLUSTER TEMPLATE[,TEMPLATE...] v1 launch|launch-batch|list|terminate [ID...]" >&2
	exit 64
fi
cluster=$1 templates=$(echo "$2" | tr , ' ') operation=$4
shift 4
aws=${AWS_COMMAND:-aws}

# Prints "ID EC2_ID EC2_STATE" for each instance of the cluster.
describe_instances() {
	launch_tags="join(' ', Tags[?starts_with(Key, 'vokalo-launch-')].Value)"
	fields="InstanceId, State.Name, AmiLaunchIndex, Tags[?Key=='vokalo-id'] | [0].Value, $launch_tags"
	# Assigned first, so that a failed call fails the script and never looks like an empty list.
	rows=$("$aws" ec2 describe-instances --output text --query "Reservations[].Instances[].[$fields]" --filters \
		"Name=tag:vokalo-cluster,Values=$cluster" \
		"Name=instance-state-name,Values=pending,running,stopping,stopped,shutting-down") || exit 1
	echo "$rows" | awk '
		NF >= 4 && $4 != "None" { print $4, $1, $2 }
		{ for (field = 5; field <= NF; field++) if (split($field, tag, ":") == 3 && tag[1] == $3) print tag[2], $1, $2 }'
}

# Prints the tags that identify the launches "ID:TOKEN"... All instances of a call get the same tags,
# so each finds its own by its launch index.
format_tags() {
	if [ "$operation" = launch ]; then
		printf ',{Key=vokalo-id,Value=%s},{Key=vokalo-token,Value=%s}' "${1%:*}" "${1#*:}"
		return
	fi
	index=0
	for launch; do
		printf ',{Key=vokalo-launch-%s,Value=%s:%s}' "$index" "$index" "$launch"
		index=$((index + 1))
	done
}

# Starts the launches "ID:TOKEN"..., prints the IDs that started, and exits.
launch_instances() {
	error_file=$(mktemp)
	trap 'rm -f "$error_file"' EXIT
	for template in $templates; do
		# The client token makes a repeated call start nothing more. It is valid only for the same parameters.
		client_token=$(echo "$template $*" | sha256sum | cut -c 1-64)
		tags="{Key=vokalo-cluster,Value=$cluster}$(format_tags "$@")"
		if ! started_count=$("$aws" ec2 run-instances --count "1:$#" --client-token "$client_token" \
			--launch-template "LaunchTemplateName=$template" --tag-specifications "ResourceType=instance,Tags=[$tags]" \
			--output text --query 'length(Instances)' 2>"$error_file"); then
			cat "$error_file" >&2
			case $(cat "$error_file") in
			# EC2 limits the rate of calls. The other LimitExceeded errors are quotas, which differ by instance family.
			*RequestLimitExceeded* | *Throttl* | *RequestResourceCountExceeded*) exit 69 ;;
			*'(Insufficient'* | *LimitExceeded* | *MaxSpotInstanceCountExceeded* | *'(Unsupported)'*) continue ;;
			esac
			exit 1
		fi
		for _ in $(seq "$started_count"); do
			echo "${1%:*}"
			shift
		done
		[ $# -gt 0 ] || exit 0
	done
	echo "no launch template has capacity for $# more instances" >&2
	exit 75
}

case $operation in
launch)
	launch_instances "$1:${VOKALO_LAUNCH_TOKEN:-}"
	;;
launch-batch)
	if [ $# -gt 40 ]; then
		echo "launch-batch has $# IDs; set directory.cloud.batch_size to at most 40" >&2
		exit 75
	fi
	for token in $VOKALO_LAUNCH_TOKENS; do
		set -- "$@" "$1:$token"
		shift
	done
	launch_instances "$@"
	;;
list)
	instances=$(describe_instances)
	# A new directory leader can repeat a launch that EC2 does not list yet. Of two instances with one ID, only one can
	# enrol, so the ID is dead only if both are.
	echo "$instances" | awk '
		NF { state = $3 == "pending" ? "booting" : $3 == "running" ? "running" : "dead" }
		NF && (states[$1] == "" || states[$1] == "dead") { states[$1] = state }
		END { for (id in states) print id, states[id] }' | sort
	;;
terminate)
	instances=$(describe_instances)
	for ec2_id in $(echo "$instances" | awk -v id="$1" '$1 "" == id { print $2 }'); do
		"$aws" ec2 terminate-instances --instance-ids "$ec2_id" >/dev/null
	done
	;;
*)
	echo "unknown operation \"$operation\", expected launch, launch-batch, list or terminate" >&2
	exit 64
	;;
esac
