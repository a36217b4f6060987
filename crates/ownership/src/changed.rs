//! Listing only the namespaces that have [changed](freshet_storage::changes) since some time.

use std::time::Duration;

use freshet_cluster::{FORMAT_8, Incarnation, Role};
use freshet_model::{Error, Name, NamePage, refuse};
use freshet_namespace::Context;
use freshet_storage::changes::{Changed, Unstored, Witnesses};
use freshet_storage::list::{self, Wanted};
use futures::future::join_all;

use crate::peer::{self, Message, Reply};

/// The markers stand in for a node that takes longer.
const MAX_REPLY_TIME: Duration = Duration::from_secs(1);

/// A page of those that are `wanted` and have changed at or after `since`, and the time from which to go on.
pub(crate) async fn list(
    context: &Context,
    (wanted, since): (Wanted<'_>, i64),
    after: Option<&str>,
    limit: usize,
) -> Result<(NamePage, i64), Error> {
    let Context { host, bucket, cluster, .. } = context;
    if !context.tracks_changes() {
        let feature = FORMAT_8.name;
        refuse!("`changed_since` needs the operator to run `freshet features --enable {feature}`");
    }
    let (asked_at, view) = (bucket.time_of_day(), cluster.view());
    let nodes = view.roster.members.iter().filter(|it| it.role == Role::Node);
    let others = Vec::from_iter(nodes.map(|it| it.incarnation).filter(|it| Some(*it) != view.me));
    let answers = join_all(others.into_iter().map(|node| ask(context, node))).await;
    let answers = answers.into_iter().flatten().chain([context.changes.unstored()]).collect();

    let is_wanted = |name: &Name| {
        after.is_none_or(|after| after < name.as_str())
            && wanted.prefixes.iter().any(|prefix| name.as_str().starts_with(prefix))
            && (wanted.filter)(name)
    };
    let (witnesses, reads) = (Witnesses { asked_at, answers }, bucket.sparing());
    let Changed { names, until } =
        context.change_reader.since(&reads, since, witnesses, &is_wanted).await?;
    let Some(names) = names else {
        return Ok((list::list(host, bucket, wanted, after, limit).await?, until));
    };
    Ok((list::list_among(host, bucket, wanted, Vec::from_iter(names), limit).await?, until))
}

async fn ask(context: &Context, node: Incarnation) -> Option<Unstored> {
    match context.host.timeout(MAX_REPLY_TIME, peer::ask(context, node, Message::Changes)).await {
        Ok(Ok(Reply::Changes(unstored))) => Some(unstored),
        _ => None,
    }
}
