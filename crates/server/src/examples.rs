//! Reading the vectors of the rows that `like` names. The query's own filters do not hold for them, but a token's does.
//!
//! Those in the searched namespaces are read together. A namespace that is not searched may have other ids, and
//! vectors of another model. So it is asked apart, and first for what vectors it has.

use bytes::Bytes;
use freshet_api::{Examples, Lookup, Target};
use freshet_model::Name;
use futures::{StreamExt, stream};

use crate::asking::{Asker, Scope};
use crate::endpoint::Operation;
use crate::reply::Reply;

/// So many namespaces are asked apart at once.
const MAX_APART_AT_ONCE: usize = 16;

/// The reply to each lookup, for a query of the `searched` namespaces.
pub(crate) async fn read_examples(
    asker: Asker<'_>,
    scope: &mut Scope<'_>,
    (examples, target): (&Examples, &Target),
    searched: &[Name],
) -> Result<Vec<(Lookup, Bytes)>, Reply> {
    let is_apart = |name: &Name| target.has_many_names || !searched.contains(name);
    let (apart, namespaces): (Vec<_>, _) = examples.namespaces().cloned().partition(is_apart);
    let reading = Reading { asker, examples, target, searched };
    let together = Lookup { namespaces, vector: target.vector.name.clone() };
    let mut replies = Vec::from_iter(reading.look_up(scope, together).await?);
    let Scope::Across(rights, named) = scope else { return Ok(replies) };
    let (rights, counted) = (*rights, &named.clone());
    let read = |name: Name| async move {
        let mut named = counted.clone();
        let reply = reading.look_up_apart(&mut Scope::Across(rights, &mut named), name).await;
        (reply, named)
    };
    let mut each = stream::iter(apart).map(read).buffered(MAX_APART_AT_ONCE);
    while let Some((reply, all)) = each.next().await {
        named.extend(all);
        named.sort_unstable();
        named.dedup();
        replies.extend(reply?);
    }
    Ok(replies)
}

#[derive(Clone, Copy)]
struct Reading<'a> {
    asker: Asker<'a>,
    examples: &'a Examples,
    target: &'a Target,
    searched: &'a [Name],
}

impl Reading<'_> {
    async fn look_up_apart(
        self,
        scope: &mut Scope<'_>,
        name: Name,
    ) -> Result<Option<(Lookup, Bytes)>, Reply> {
        let refusal = self.asker.ask(scope, Operation::Part, Lookup::probe(&name)).await;
        let Some(vectors) = &refusal.wants else { return Err(refusal) };
        let vector = self.target.name_among(vectors)?.into();
        self.look_up(scope, Lookup { namespaces: vec![name], vector }).await
    }

    /// `None` if no example is in those namespaces.
    async fn look_up(
        self,
        scope: &mut Scope<'_>,
        lookup: Lookup,
    ) -> Result<Option<(Lookup, Bytes)>, Reply> {
        let Self { asker, examples, searched, .. } = self;
        let Some(body) = examples.query(&lookup, &[]) else { return Ok(None) };
        let operation =
            if matches!(scope, Scope::One) { Operation::Query } else { Operation::Part };
        let mut reply = asker.ask(scope, operation, body).await;
        // A token's filter may name an attribute that only the other namespaces have. It is then null here.
        if reply.status == 400
            && !asker.envelope.is_empty()
            && searched.iter().any(|name| !lookup.namespaces.contains(name))
            && let Some(body) = examples.query(&lookup, searched)
        {
            reply = asker.ask(scope, operation, body).await;
        }
        if reply.status == 200 { Ok(Some((lookup, reply.body))) } else { Err(reply) }
    }
}
